package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.replica.ReplicaKey;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a zone's keys for the log {@code logGeneration} in the directories of its replicas. */
public record DeploymentKeyStore(Deployment deployment, int zone, int logGeneration)
    implements ZoneOperator.KeyStore {
  @Override
  public PublicKey prepareKey(int generation) {
    SigningKey stored = findKey(generation);
    return writeKey(generation, stored == null ? SigningKey.generate(new SecureRandom()) : stored);
  }

  PublicKey writeKey(int generation, SigningKey key) {
    deployment.writeZoneKey(zone, generation, new ReplicaKey(key, logGeneration));
    return key.getPublicKey();
  }

  /** Ignores a key that was prepared for another log, since no key may sign in two. */
  @Nullable SigningKey findKey(int generation) {
    ReplicaKey key = deployment.findZoneKey(zone, generation);
    return key == null || key.logGeneration() != logGeneration ? null : key.signingKey();
  }

  List<String> listKeyFiles(int generation) {
    return NodeId.listReplicas(zone).stream()
        .map(
            replica ->
                deployment.getNodeDirectory(replica).getZoneKeyFile(zone, generation).toString())
        .toList();
  }
}
