package io.nereid.protocol.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.Writable;
import java.util.Arrays;
import java.util.Locale;

/**
 * A channel, or a ledger account if {@code zone} is {@link #LEDGER_ZONE}. Its text is {@code nrd1}
 * and the unpadded Base32 of the zone, the key and a 6-byte checksum, in either letter case.
 */
public record Address(int zone, PublicKey key) implements Comparable<Address>, Writable {
  public static final int LEDGER_ZONE = 0xffff;
  public static final Codec<Address> CUSTOM_CODEC =
      Codec.from((out, address) -> address.writeTo(out), Address::read);

  private static final String PREFIX = "nrd1";
  private static final int TEXT_LENGTH = PREFIX.length() + 64;
  private static final int CHECKSUM_BYTES = 6;

  public Address {
    if (zone < 0 || zone > LEDGER_ZONE) {
      throw new MalformedException("zone is " + zone + ", expected 0 to " + LEDGER_ZONE);
    }
  }

  public static Address read(Decoder in) {
    return new Address(in.readShort(), new PublicKey(Hash.read(in)));
  }

  public static Address ofLedgerAccount(PublicKey key) {
    return new Address(LEDGER_ZONE, key);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    String digits = normalized.substring(Math.min(PREFIX.length(), normalized.length()));
    if (normalized.length() != TEXT_LENGTH
        || !normalized.startsWith(PREFIX)
        || !Base32.isValid(digits)) {
      throw new MalformedException(
          "address is '" + text + "', expected " + PREFIX + " and 64 Base32 characters");
    }
    byte[] bytes = Base32.decode(digits);
    Address address = CUSTOM_CODEC.read(new Decoder(bytes));
    if (!Arrays.equals(address.encodeWithChecksum(), bytes)) {
      throw new MalformedException("address '" + text + "' has a wrong checksum");
    }
    return address;
  }

  @Override
  public Encoder writeTo(Encoder out) {
    return key.value().writeTo(out.writeShort(zone));
  }

  public boolean isLedgerAccount() {
    return zone == LEDGER_ZONE;
  }

  @Override
  public int compareTo(Address other) {
    return zone != other.zone ? Integer.compare(zone, other.zone) : key.compareTo(other.key);
  }

  @JsonValue
  @Override
  public String toString() {
    return PREFIX + Base32.encode(encodeWithChecksum());
  }

  private byte[] encodeWithChecksum() {
    Encoder out = new Encoder(Short.BYTES + Hash.BYTES + CHECKSUM_BYTES);
    CUSTOM_CODEC.write(out, this);
    out.writeRaw(Domain.ADDRESS_CHECKSUM.hash(this).toBytes(), 0, CHECKSUM_BYTES);
    return out.toByteArray();
  }
}
