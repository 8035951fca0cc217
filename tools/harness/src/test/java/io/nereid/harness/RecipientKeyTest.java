package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecipientKeyTest extends ZoneFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rejectsARecipientKeyThatIsOffTheCurve(int zone) {
    Address recipient = new Address(zone, new PublicKey(Hash.parse("02" + "00".repeat(31))));
    ChannelView view = alice.readView();

    Outcome outcome =
        alice.submit(
            alice.sign(recipient, 1, 1, view.stateHash(), view.totals(), alice.getTime() + 20_000));

    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> assertThat(failed.error().code()).isEqualTo(ErrorCode.INVALID_RECIPIENT));
    assertThat(alice.readBalance()).isEqualTo(10_000);
  }
}
