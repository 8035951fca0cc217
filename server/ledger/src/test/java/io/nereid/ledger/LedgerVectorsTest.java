package io.nereid.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.ClaimVerifier;
import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.Instruction;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The ledger accepts exactly the exits of {@code test-vectors/evidence.json} that SDKs accept. */
class LedgerVectorsTest {
  @Test
  void judgesEachClaimAsTheVectorsDo() throws IOException {
    JsonNode vectors =
        Json.MAPPER.readTree(Files.readAllBytes(Path.of("../../test-vectors/evidence.json")));
    Genesis genesis = decode(vectors.get("genesis"), Genesis.class);
    List<JsonNode> cases =
        vectors.get("cases").valueStream().filter(it -> it.hasNonNull("claim")).toList();
    assertThat(cases).hasSizeGreaterThan(15);
    for (JsonNode vector : cases) {
      LedgerHead head =
          decode(vectors.get("heads").get(vector.get("head").asString()), LedgerHead.class);
      assertThat(isAccepted(genesis, head, decode(vector.get("claim"), Claim.class)))
          .as(vector.get("name").asString())
          .isEqualTo(vector.get("valid").asBoolean());
    }
  }

  private static boolean isAccepted(Genesis genesis, LedgerHead head, Claim claim) {
    Contract contract = new Contract(genesis);
    // An exit takes effect only with a positive balance.
    PublicKey sender = genesis.accounts().getFirst().key();
    contract.tryApply(new Instruction.Deposit(Hash.ZERO, sender, new Address(0, sender), 10_000));
    for (int zone = 0; zone < genesis.zones().size(); zone++) {
      reproduceAccount(contract, zone, head.getZone(zone));
    }
    try {
      return contract.isEffective(new ClaimVerifier(genesis, head.toRegistry()).verify(claim));
    } catch (VerificationException _) {
      return false;
    }
  }

  /** Gives {@code zone} the books height, the keys and the seal of {@code account}. */
  private static void reproduceAccount(Contract contract, int zone, ZoneAccount account) {
    if (account.booksHeight() > 0) {
      BlockHeader header =
          new BlockHeader(
              Hash.ZERO,
              zone,
              0,
              account.booksHeight(),
              Hash.ZERO,
              0,
              0,
              0,
              0,
              Hash.ZERO,
              Hash.ZERO);
      contract.tryApply(new Instruction.Settlement(header, Books.createEmpty(2)));
    }
    if (account.keys().getFirst().retired()) {
      contract.tryApply(new Instruction.RetireKey(zone, 0));
    }
    if (account.getGeneration() > 0) {
      ZoneKey key = account.keys().getLast();
      contract.tryApply(
          new Instruction.RegisterKey(
              zone, new OperatorOrder.RegisterKey(1, key.key(), key.cutHeight(), key.cutHash())));
    }
    while (account.isSealed() && !contract.summarize().zones().get(zone).isSealed()) {
      contract.finishBlock(false);
    }
    assertThat(contract.summarize().zones().get(zone).keys()).isEqualTo(account.keys());
  }

  private static <T> T decode(JsonNode node, Class<T> type) {
    return Json.decode(Json.encode(node), type);
  }
}
