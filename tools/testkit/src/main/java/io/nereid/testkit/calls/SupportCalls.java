package io.nereid.testkit.calls;

import io.nereid.client.ChannelViewer;
import io.nereid.client.rpc.Chain;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.SupportClient;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Support lookups, through the client that the console runs and through the CLI. */
final class SupportCalls {
  private static final int SAMPLE_COUNT = 101;

  private final CallFixture fixture;
  private final CallTimer timer;
  private final CliCalls cli;
  private final SecureRandom random = new SecureRandom();
  private final SigningKey key = SigningKey.generate(random);
  private final Path keyFile;

  SupportCalls(CallFixture fixture, CallTimer timer, CliCalls cli) {
    this.fixture = fixture;
    this.timer = timer;
    this.cli = cli;
    this.keyFile = fixture.directory.resolve("support.key");
    KeyFiles.write(keyFile, key);
    Deployment deployment = fixture.getCluster().getDeployment();
    deployment.writeSupportAgents(
        deployment
            .readSupportAgents()
            .withAgent(new SupportAgents.Agent("benchmark", key.getPublicKey())));
  }

  void timeLookups(CallFixture.Account merchant) {
    int size = merchant.creditCount();
    ChannelViewer viewer = fixture.createViewer(merchant);
    List<String> transferIds =
        random
            .longs(SAMPLE_COUNT + CliCalls.SAMPLE_COUNT, 1, size)
            .mapToObj(sequence -> viewer.iterate(Chain.CREDITS, sequence, sequence).next())
            .map(record -> record.credit().state().sourceId().toString())
            .toList();
    String address = merchant.getAddress().toString();
    timeLookup("support by transfer id", size, transferIds::get, _ -> null);
    timeLookup("support by address", size, _ -> address, _ -> null);
    timeLookup(
        "support by reference",
        size,
        _ -> address,
        _ -> CallFixture.formatReference(random.nextInt(size)));
  }

  private void timeLookup(
      String call,
      int size,
      IntFunction<String> subjects,
      IntFunction<@Nullable String> references) {
    SupportClient client =
        new SupportClient(fixture.connection.getNetwork(), key, CallFixture.TIMEOUT);
    timer.timeCall(
        call,
        Timing.Interface.SDK,
        size,
        SAMPLE_COUNT,
        index -> {
          SupportLookup.Query query =
              SupportClient.parseQuery(subjects.apply(index), references.apply(index));
          VerificationException.require(
              !fixture.connection.await(() -> client.search(query)).payments().isEmpty(),
              "no payment matches %s",
              query);
        });
    // The command exits with 1 if nothing matches.
    cli.timeCall(
        call,
        size,
        CliCalls.SAMPLE_COUNT,
        index -> {
          String reference = references.apply(index);
          cli.runCommand(
              "support",
              "--cluster",
              fixture.getCluster().getManifestFile(),
              "--key",
              keyFile,
              subjects.apply(SAMPLE_COUNT + index),
              reference == null ? "--json" : "--reference=" + reference);
        });
  }
}
