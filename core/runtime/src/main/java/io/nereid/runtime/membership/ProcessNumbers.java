package io.nereid.runtime.membership;

/**
 * For each member of a triple, the highest number that one of its processes is known to have taken,
 * or 0. A number has a counter in its upper half and random bits in its lower one, so it is unique
 * even if a disk has lost the counter.
 */
public record ProcessNumbers(long first, long second, long third) {
  public static final int MEMBER_COUNT = 3;
  public static final ProcessNumbers NONE = new ProcessNumbers(0, 0, 0);

  /** Returns the member that is neither {@code member} nor {@code otherMember}. */
  public static int getThirdMember(int member, int otherMember) {
    return MEMBER_COUNT - member - otherMember;
  }

  public long get(int member) {
    return switch (member) {
      case 0 -> first;
      case 1 -> second;
      case 2 -> third;
      default -> throw new IllegalArgumentException("member is " + member + ", expected 0 to 2");
    };
  }

  public ProcessNumbers with(int member, long number) {
    return new ProcessNumbers(
        member == 0 ? number : first, member == 1 ? number : second, member == 2 ? number : third);
  }

  /** Returns whether no number of {@code other} is higher. */
  public boolean covers(ProcessNumbers other) {
    return first >= other.first && second >= other.second && third >= other.third;
  }

  public ProcessNumbers merge(ProcessNumbers other) {
    return new ProcessNumbers(
        Math.max(first, other.first), Math.max(second, other.second), Math.max(third, other.third));
  }
}
