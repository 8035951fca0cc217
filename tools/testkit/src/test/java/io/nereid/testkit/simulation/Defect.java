package io.nereid.testkit.simulation;

import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.simulator.Simulation;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Deliberate defects. They exist only as patches to the compiled servers, inside one test. */
enum Defect {
  SIGNING_BEFORE_COMMIT,
  LEDGER_COPIES_RUN_ALONE,
  RELEASING_BEFORE_QUORUM,
  REPLICA_ACKNOWLEDGING_BEFORE_SYNC,
  WATCHTOWER_ACKNOWLEDGING_BEFORE_SYNC,
  NO_STARTUP_GUARD,
  REVOCATION_FETCH_NEVER_ENDS,
  LINK_ENTRY_APPLIED_TWICE,
  READ_FROM_DEPOSED_LEADER,
  APPROVAL_WITHOUT_TOTALS,
  RETIRED_KEY_TRUSTED,
  NO_ACKNOWLEDGEMENT,
  SILENCE_PAYS,
  ONE_ATTESTATION_SUFFICES,
  LOST_SLOT_IGNORED,
  LOST_SLOT_KEEPS_KEY,
  SILENT_SLOT_COUNTED_AS_LOST,
  NO_FALLBACK,
  NO_LAST_BOOKS,
  PROVEN_DEBIT_NOT_NETTED,
  NO_DELIVERY,
  DELIVERY_COUNTED_TWICE,
  DELIVERY_BEFORE_LINK_CLOSE,
  STALE_WATCHTOWER_READ,
  RULES_CHANGE_BEFORE_LAST_UPGRADE,
  NO_READ_PRIORITIES,
  GRANT_LIMITS_IGNORED,
  DRAW_WITHOUT_SEARCH,
  UNPREPARED_DRAW_ACCEPTED,
  HOLDS_RESERVE_NOTHING,
  ONLY_FIRST_SPLIT_MEMBER_DEBITED;

  private static final String REPLICATION = "io.nereid.replication.";
  private static final String LEDGER = "io.nereid.ledger.contract.";
  private static final String ZONE = "io.nereid.zone.";
  private static final String WATCHTOWER = "io.nereid.watchtower.";

  private static final ClassDesc READ_PRIORITY =
      ClassDesc.of("io.nereid.peer.watchtower.ReadPriority");

  List<CodePatch> listPatches() {
    return switch (this) {
      case SIGNING_BEFORE_COMMIT ->
          List.of(
              new CodePatch(
                  REPLICATION + "Applier",
                  "applySlice",
                  "getCommitIndex",
                  redirectTo("getLastIndex")));
      case GRANT_LIMITS_IGNORED ->
          List.of(
              new CodePatch(
                  ZONE + "state.TransferRules",
                  "findGrantRefusal",
                  "allowsAmount",
                  (code, _) -> code.pop2().pop2().pop().iconst_1()));
      case DRAW_WITHOUT_SEARCH ->
          List.of(
              new CodePatch(
                  ZONE + "leader.DrawService", "answerRequest", "isEmpty", returnValue(true)));
      case UNPREPARED_DRAW_ACCEPTED ->
          List.of(
              new CodePatch(
                  ZONE + "leader.GrantGate",
                  "tryRejectUnprepared",
                  "hasPayeeSigner",
                  returnValue(false)));
      case HOLDS_RESERVE_NOTHING ->
          List.of(
              new CodePatch(
                  ZONE + "state.TransferRules",
                  "hasFunds",
                  "computeHeldTotal",
                  (code, _) -> code.pop2().pop().lconst_0()));
      case ONLY_FIRST_SPLIT_MEMBER_DEBITED -> {
        ClassDesc skipped = ClassDesc.of(ZONE + "state.Decision$Skipped");
        yield List.of(
            new CodePatch(
                ZONE + "state.BatchExecution",
                "decideSplit",
                "accept",
                (code, _) -> code.pop2().getstatic(skipped, "UNKNOWN_PRIOR_STATE", skipped)));
      }
      case LEDGER_COPIES_RUN_ALONE ->
          List.of(
              new CodePatch(
                  "io.nereid.ledger.LedgerNode", "start", "hasLedgerCopies", returnValue(false)));
      case RELEASING_BEFORE_QUORUM ->
          List.of(
              new CodePatch(
                  "io.nereid.peer.watchtower.BlockReleaser",
                  "advanceRelease",
                  "min",
                  redirectTo("max")));
      case REPLICA_ACKNOWLEDGING_BEFORE_SYNC ->
          List.of(
              new CodePatch(
                  REPLICATION + "RaftLog",
                  "appendEntries",
                  "getDurableIndex",
                  redirectTo("getLastIndex")));
      case WATCHTOWER_ACKNOWLEDGING_BEFORE_SYNC ->
          List.of(
              new CodePatch(
                  WATCHTOWER + "acceptor.ZoneStore",
                  "appendBlocks",
                  "flush",
                  Defect::runCallbackAtOnce));
      case REVOCATION_FETCH_NEVER_ENDS ->
          List.of(
              new CodePatch(
                  "io.nereid.peer.topology.RevocationFetch",
                  "receiveAnswer",
                  "anyMatch",
                  (code, _) -> code.pop2().iconst_0()));
      case NO_STARTUP_GUARD ->
          List.of(
              new CodePatch(
                  REPLICATION + "PeerSessions",
                  "receiveReply",
                  "recordReply",
                  (code, _) -> code.pop2().pop()),
              new CodePatch(
                  "io.nereid.runtime.membership.Membership",
                  "receiveReply",
                  "hasReplied",
                  (code, _) -> code.pop2().iconst_1()));
      case LINK_ENTRY_APPLIED_TWICE ->
          List.of(
              // A new leader pulls its links from the start, and the state machine accepts that.
              new CodePatch(
                  ZONE + "leader.Link",
                  "<init>",
                  "receivedCount",
                  (code, _) -> code.pop().lconst_0()),
              new CodePatch(
                  ZONE + "state.BatchExecution",
                  "consumeArrival",
                  "receivedCount",
                  (code, _) -> loadPriorLinkSequence(code.pop())));
      case READ_FROM_DEPOSED_LEADER ->
          List.of(
              new CodePatch(
                  ZONE + "leader.ReadBarrier",
                  "startReads",
                  "confirmChain",
                  Defect::acceptZeroAtOnce));
      case NO_ACKNOWLEDGEMENT ->
          List.of(
              // No leader signs closing totals, so any exit seals its zone.
              new CodePatch(
                  ZONE + "leader.ClosingPublisher",
                  "onReleased",
                  "exitCount",
                  (code, _) -> code.pop().iconst_0()));
      case SILENCE_PAYS ->
          List.of(
              new CodePatch(LEDGER + "Exits", "advanceWindows", "isSealed", returnValue(true)),
              new CodePatch(LEDGER + "Exits", "isPayable", "isInFallback", returnValue(true)));
      case ONE_ATTESTATION_SUFFICES ->
          List.of(
              new CodePatch(LEDGER + "Approvals", "applyAttestation", "size", Defect::addOne),
              new CodePatch(
                  LEDGER + "Approvals", "lambda$findAgreement$0", "frequency", Defect::addOne));
      case LOST_SLOT_IGNORED ->
          List.of(
              new CodePatch(
                  WATCHTOWER + "duty.AttestationDuty",
                  "holdsWholeChain",
                  "lost",
                  returnValue(false)));
      case LOST_SLOT_KEEPS_KEY ->
          List.of(
              new CodePatch(
                  LEDGER + "Approvals",
                  "applySlotChange",
                  "set",
                  (code, call) ->
                      code.invokestatic(
                          ClassDesc.of(Replacements.class.getName()),
                          "setSlotKeepingKey",
                          call.typeSymbol().insertParameterTypes(0, ConstantDescs.CD_List))));
      case SILENT_SLOT_COUNTED_AS_LOST ->
          // An attestation does not wait for a peer, although no order has declared it lost.
          List.of(
              new CodePatch(
                  WATCHTOWER + "duty.AttestationDuty",
                  "holdsWholeChain",
                  "hasRecovered",
                  (code, _) -> code.pop2().iconst_1()));
      case NO_FALLBACK ->
          List.of(
              new CodePatch(
                  LEDGER + "ZoneRecord",
                  "beginFallbackIfDue",
                  "beginFallback",
                  (code, _) -> code.pop2().pop()));
      case NO_LAST_BOOKS ->
          List.of(
              new CodePatch(LEDGER + "Contract", "checkLastBooks", "isSealed", returnValue(false)));
      case PROVEN_DEBIT_NOT_NETTED ->
          List.of(
              new CodePatch(
                  LEDGER + "Deliveries",
                  "recordPayment",
                  "addDebt",
                  (code, _) -> code.pop2().pop2()));
      case NO_DELIVERY ->
          List.of(
              new CodePatch(LEDGER + "Deliveries", "deliverOnLink", "signum", returnValue(true)));
      case DELIVERY_COUNTED_TWICE ->
          List.of(
              new CodePatch(
                  LEDGER + "ExitValuation",
                  "computeBalance",
                  "isCoveredByBooks",
                  (code, _) -> code.pop2().iconst_1()));
      case DELIVERY_BEFORE_LINK_CLOSE ->
          List.of(
              new CodePatch(
                  LEDGER + "Deliveries",
                  "deliverOnLink",
                  "ledgerHeight",
                  (code, _) -> code.pop().loadConstant(Long.MAX_VALUE)));
      case STALE_WATCHTOWER_READ ->
          List.of(
              new CodePatch(
                  WATCHTOWER + "history.endpoint.WitnessBarrier",
                  "advanceRounds",
                  "getReleasedHeight",
                  (code, _) -> code.pop().loadConstant(Long.MAX_VALUE)));
      case RULES_CHANGE_BEFORE_LAST_UPGRADE ->
          List.of(
              new CodePatch(REPLICATION + "RaftLog", "getCommonVersion", "min", redirectTo("max")));
      case NO_READ_PRIORITIES ->
          // Every read joins the queue of one priority.
          List.of(
              new CodePatch(
                  WATCHTOWER + "history.read.ReadPool",
                  "read",
                  "get",
                  (code, call) ->
                      code.pop().getstatic(READ_PRIORITY, "HISTORY", READ_PRIORITY).with(call)));
      case RETIRED_KEY_TRUSTED ->
          List.of(
              new CodePatch(
                  LEDGER + "ExitValuation",
                  "isTrusted",
                  "isRetired",
                  (code, _) -> code.pop2().iconst_0()));
      case APPROVAL_WITHOUT_TOTALS ->
          List.of(
              new CodePatch(
                  LEDGER + "Exits", "evaluate", "addAll", (code, _) -> code.pop2().iconst_0()),
              new CodePatch(
                  LEDGER + "Approvals",
                  "applyClosing",
                  "ofApproval",
                  (code, _) -> code.pop2().aconst_null()));
    };
  }

  /** Returns whether {@code seed} concentrates on what exposes this defect, without running it. */
  boolean isPromising(long seed) {
    Scenario scenario = Scenario.draw(new Simulation(seed).getRandom());
    List<Fault> faults = scenario.faults();
    return scenario.minRoundCount() == 1
        && scenario.incidents().contains(getIncident())
        && List.of(getIncident(), Scenario.Incident.NONE).containsAll(scenario.incidents())
        && scenario.hasReadFlood() == (this == NO_READ_PRIORITIES)
        && switch (this) {
          case NO_STARTUP_GUARD ->
              faults.size() <= 3
                  && faults.contains(Fault.DISK_LOSS_IN_QUORUM)
                  && !scenario.hasExits();
          case REVOCATION_FETCH_NEVER_ENDS -> SiteOutage.isSelected(seed, scenario);
          case READ_FROM_DEPOSED_LEADER ->
              faults.size() <= 3 && faults.contains(Fault.DEPOSED_LEADER) && !scenario.hasExits();
          case APPROVAL_WITHOUT_TOTALS, NO_ACKNOWLEDGEMENT -> scenario.hasExits();
          case RETIRED_KEY_TRUSTED ->
              scenario.hasExits() && !scenario.incidents().contains(Scenario.Incident.NONE);
          case RULES_CHANGE_BEFORE_LAST_UPGRADE -> scenario.hasUpgrade();
          case NO_FALLBACK, PROVEN_DEBIT_NOT_NETTED, NO_DELIVERY, DELIVERY_COUNTED_TWICE ->
              scenario.incidents().contains(Scenario.Incident.NONE);
          default -> !scenario.hasExits();
        };
  }

  private Scenario.Incident getIncident() {
    return switch (this) {
      case RETIRED_KEY_TRUSTED -> Scenario.Incident.KEY_ROTATION;
      case NO_FALLBACK, PROVEN_DEBIT_NOT_NETTED, NO_DELIVERY, DELIVERY_COUNTED_TWICE ->
          Scenario.Incident.ALL_DISKS_LOST;
      default -> Scenario.Incident.NONE;
    };
  }

  /** Replaces a call that has no argument, and that returns a boolean or an int. */
  private static BiConsumer<CodeBuilder, InvokeInstruction> returnValue(boolean value) {
    return (code, _) -> code.pop().loadConstant(value ? 1 : 0);
  }

  /** Adds 1 to the result of a call that returns an int. */
  private static void addOne(CodeBuilder code, InvokeInstruction call) {
    code.with(call).iconst_1().iadd();
  }

  /** Calls the method {@code name} of the same class and type instead. */
  private static BiConsumer<CodeBuilder, InvokeInstruction> redirectTo(String name) {
    return (code, call) ->
        code.invoke(
            call.opcode(), call.owner().asSymbol(), name, call.typeSymbol(), call.isInterface());
  }

  /** Replaces {@code target.method(callback)} with {@code callback.run()}. */
  private static void runCallbackAtOnce(CodeBuilder code, InvokeInstruction call) {
    code.invokeinterface(call.typeSymbol().parameterType(0), "run", ConstantDescs.MTD_void).pop();
  }

  /** Replaces {@code target.method(callback)} with {@code callback.accept(0L)}. */
  private static void acceptZeroAtOnce(CodeBuilder code, InvokeInstruction call) {
    code.lconst_0()
        .invokeinterface(
            call.typeSymbol().parameterType(0),
            "accept",
            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_long))
        .pop();
  }

  /** Loads {@code segment.firstLinkSequence() - 1}, where the segment is the first parameter. */
  private static void loadPriorLinkSequence(CodeBuilder code) {
    code.aload(code.parameterSlot(0))
        .invokevirtual(
            ClassDesc.of(DebitSegment.class.getName()),
            "firstLinkSequence",
            MethodTypeDesc.of(ConstantDescs.CD_long))
        .lconst_1()
        .lsub();
  }

  /**
   * Returns a function from a seed to the violations in its run, which is random if {@code
   * scenario} is null.
   */
  @SuppressWarnings("unchecked")
  LongFunction<List<String>> loadSimulation(@Nullable DirectedScenario scenario)
      throws ReflectiveOperationException {
    return (LongFunction<List<String>>)
        new PatchingClassLoader(listPatches())
            .loadClass(EntryPoint.class.getName())
            .getConstructor(String.class)
            .newInstance(scenario == null ? null : scenario.name());
  }

  /** The methods that patched servers call. */
  public static final class Replacements {
    private Replacements() {}

    public static Object setSlotKeepingKey(List<WatchtowerSlot> slots, int index, Object value) {
      WatchtowerSlot slot = (WatchtowerSlot) value;
      return slots.set(
          index,
          slot.lost() ? new WatchtowerSlot(slot.generation(), slots.get(index).key(), true) : slot);
    }
  }

  /** Runs in the patched classes. Its signature has only JDK types, which both loaders share. */
  public static final class EntryPoint implements LongFunction<List<String>> {
    private final @Nullable DirectedScenario scenario;

    public EntryPoint(@Nullable String scenarioName) {
      scenario = scenarioName == null ? null : DirectedScenario.valueOf(scenarioName);
    }

    @Override
    public List<String> apply(long seed) {
      RunResult result =
          scenario == null ? SimulationRun.runSeed(seed, _ -> {}) : scenario.runSeed(seed);
      return result.violations().stream()
          .map(violation -> violation.invariant() + ": " + violation.description())
          .toList();
    }
  }
}
