package io.nereid.cluster.deploy;

import static io.nereid.cluster.deploy.Placement.Isolation.SEPARATE_HOSTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentTest {
  private static final NodeId REPLICA = NodeId.ofReplica(1, 2);
  private static final NetworkSpec SPEC = Specs.create("x y z", "a b c", "a b c");

  @TempDir private Path directory;
  private Deployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = Deployment.create(directory.resolve("out"), SPEC, SEPARATE_HOSTS);
  }

  private X509Certificate readCertificate(NodeId node) throws IOException {
    return deployment
        .getNodeDirectory(node)
        .readCredentials(deployment.readNetwork())
        .certificate();
  }

  private List<String> findFilesContaining(Object secret) throws IOException {
    List<String> matches = new ArrayList<>();
    try (Stream<Path> files = Files.walk(deployment.path())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file).contains(secret.toString())) {
          matches.add(deployment.path().relativize(file).getParent().toString());
        }
      }
    }
    return matches;
  }

  @Test
  void eachSecretIsOnlyWhereItIsNeeded() throws IOException {
    SigningKey zoneKey =
        deployment.getNodeDirectory(REPLICA).findZoneKey(REPLICA.zone(), 0).signingKey();
    assertThat(zoneKey.getPublicKey())
        .isEqualTo(deployment.readNetwork().genesis().zones().get(1).key());
    assertThat(findFilesContaining(zoneKey.getSeed()))
        .containsExactlyInAnyOrder("nodes/zone-1-0", "nodes/zone-1-1", "nodes/zone-1-2");
    assertThat(findFilesContaining(KeyFiles.read(deployment.getOperatorKeyFile()).getSeed()))
        .containsExactly("operator");
    assertThat(findFilesContaining(Files.readString(deployment.path().resolve("operator/ca.key"))))
        .containsExactly("operator");
  }

  @Test
  void neverOverwritesANetwork() {
    assertThatThrownBy(() -> Deployment.create(deployment.path(), SPEC, SEPARATE_HOSTS))
        .hasMessageContaining("already holds a network");
  }

  @Test
  void reissueRevokesEveryEarlierCertificateButRenewalNone() throws IOException {
    NodeDirectory ledger = deployment.getNodeDirectory(NodeId.LEDGER);
    BigInteger original = readCertificate(REPLICA).getSerialNumber();
    deployment.renewCertificates(List.of(REPLICA), Duration.ofDays(10));
    BigInteger renewed = readCertificate(REPLICA).getSerialNumber();
    assertThat(ledger.readRevokedSerials()).isEmpty();

    deployment.reissueProcess(REPLICA.toString(), Specs.parseMachine("d"), SEPARATE_HOSTS);
    assertThat(ledger.readRevokedSerials())
        .containsExactlyInAnyOrder(original, renewed)
        .doesNotContain(readCertificate(REPLICA).getSerialNumber());
    assertThat(ledger.readNetwork().topology().getNode(REPLICA).host()).isEqualTo("d");
  }

  @Test
  void reissueOntoAWatchtowersHostChangesNothing() throws IOException {
    X509Certificate original = readCertificate(REPLICA);
    assertThatThrownBy(
            () ->
                deployment.reissueProcess(
                    REPLICA.toString(), Specs.parseMachine("x"), SEPARATE_HOSTS))
        .hasMessageContaining("cannot share host 'x'");
    assertThat(readCertificate(REPLICA)).isEqualTo(original);
  }

  @Test
  void readsTheExampleAndRejectsAMisspeltField() throws IOException {
    Path example = Path.of("../../deploy/topology.example.json");
    assertThat(Placement.createTopology(NetworkSpec.read(example), SEPARATE_HOSTS).getProcesses())
        .hasSize(11)
        .containsKeys("ledger-2", "server-2", "gateway-1");
    Path misspelt =
        Files.writeString(
            directory.resolve("topology.json"),
            Files.readString(example).replace("\"bond\"", "\"window\": 9, \"bond\""));
    assertThatThrownBy(() -> NetworkSpec.read(misspelt))
        .hasMessageContaining("unknown field 'window'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "w2.example.com".*    | $0,          | at line 15, column
          "name": "example",    | ''           | name: a value is required
          "treasury_balance".*  | ''           | treasury_balance: a value is required
          "name": "example"     | "name": " "  | name is ' ', expected
          "bond": \\d+          | "bond": true | at line 5, column
          """)
  void topologyErrorHasItsCauseAndLocation(String pattern, String replacement, String expected)
      throws IOException {
    String example = Files.readString(Path.of("../../deploy/topology.example.json"));
    Path file =
        Files.writeString(
            directory.resolve("topology.json"), example.replaceFirst(pattern, replacement));
    assertThatThrownBy(() -> NetworkSpec.read(file))
        .hasMessageContainingAll(file.toString(), expected);
  }

  @Test
  void refusesAnotherCertificatesKey() throws IOException {
    NodeDirectory node = deployment.getNodeDirectory(REPLICA);
    String oldKey = Files.readString(node.path().resolve("tls.key"));
    deployment.renewCertificates(List.of(REPLICA), Duration.ofDays(10));
    Files.writeString(node.path().resolve("tls.key"), oldKey);
    assertThatThrownBy(() -> node.readCredentials(deployment.readNetwork()))
        .hasMessageContainingAll("tls.key is not the key of", "tls.crt");
  }

  @Test
  void upgradeAddsOnlyMissingKeysAndAReplacementGetsTheNextGeneration() throws IOException {
    NodeDirectory kept = deployment.getNodeDirectory(NodeId.ofWatchtower(0));
    NodeDirectory old = deployment.getNodeDirectory(NodeId.ofWatchtower(1));
    WatchtowerCredentials original = kept.findWatchtowerCredentials();
    Files.delete(old.getWatchtowerKeyFile());
    assertThatThrownBy(() -> deployment.upgradeFiles(10L)).hasMessageContaining("fallback_window");
    assertThat(deployment.listOutdatedFiles(null)).containsExactly(old.getWatchtowerKeyFile());

    deployment.upgradeFiles(9_000L);
    assertThat(deployment.listOutdatedFiles(9_000L)).isEmpty();
    assertThat(old.findWatchtowerCredentials().registrations()).hasSize(2);
    assertThat(kept.findWatchtowerCredentials()).isEqualTo(original);
    deployment.reissueProcess("watchtower-0", Specs.parseMachine("w"), SEPARATE_HOSTS);
    assertThat(kept.findWatchtowerCredentials().generation()).isEqualTo(2);
  }

  @Test
  void jvmOptionsFileHasNoLinuxOnlyOption() {
    assertThat(deployment.getNodeDirectory(REPLICA).path().resolve(JvmOptions.FILE_NAME))
        .content()
        .contains("-Xmx")
        .doesNotContain("UseTransparentHugePages");
  }
}
