package io.nereid.zone.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.EventLoop;
import io.nereid.simulator.Simulation;
import io.nereid.zone.state.StateSnapshot;
import io.nereid.zone.state.ZoneFixture;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneCopyTest {
  private final EventLoop loop = new Simulation(1).addClient("replica", _ -> {}).getLoop();
  private final StateSnapshot initial = StateSnapshot.createInitial(ZoneFixture.GENESIS, 0);
  private final Hash headHash = createMachine(initial).getState().getHead().hash();

  @Test
  void restoredCopyIsAdoptedLikeTheOriginal() {
    ZoneCopy original = createCopy();
    ZoneCopy restored = restoreCopy(original);

    assertThat(original.takeMachine(createAdoption(headHash))).isNotNull();
    assertThat(restored.takeMachine(createAdoption(headHash))).isNotNull();
  }

  @Test
  void failedAdoptionSurvivesASnapshot() {
    ZoneCopy original = createCopy();
    assertThat(original.takeMachine(createAdoption(new Hash(1, 2, 3, 4)))).isNull();
    ZoneCopy restored = restoreCopy(original);

    assertThat(original.takeMachine(createAdoption(headHash))).isNull();
    assertThat(restored.takeMachine(createAdoption(headHash))).isNull();
    assertThat(restored.isUsable()).isFalse();
    assertThat(restored.computeDigest()).isEqualTo(original.computeDigest());
  }

  private ZoneCopy createCopy() {
    List<byte[]> chunks = initial.toChunks();
    ZoneCopy copy =
        new ZoneCopy(
            loop, new MoveStep.StartCopy(0, 0, chunks.size()), ZoneCopyTest::createMachine);
    chunks.forEach(chunk -> copy.addStep(new MoveStep.StateChunk(new Bytes(chunk))));
    return copy;
  }

  private ZoneCopy restoreCopy(ZoneCopy original) {
    return ZoneCopy.fromChunks(loop, original.toChunks(), ZoneCopyTest::createMachine);
  }

  private static MoveStep.Adopt createAdoption(Hash lastBlockHash) {
    return new MoveStep.Adopt(
        new MoveRecord.Handover(new BlockId(0, lastBlockHash), Int128.ZERO, null));
  }

  private static ZoneStateMachine createMachine(StateSnapshot snapshot) {
    return new ZoneStateMachine(ZoneFixture.GENESIS, 0, 0, snapshot, 1);
  }
}
