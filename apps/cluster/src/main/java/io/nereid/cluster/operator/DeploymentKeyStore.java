package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.replica.ReplicaKey;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a zone's keys in the directories of its three replicas. */
public record DeploymentKeyStore(Deployment deployment, int zone) implements ZoneOperator.KeyStore {
  @Override
  public PublicKey prepareKey(int generation) {
    SigningKey stored = findKey(generation);
    SigningKey key = stored == null ? SigningKey.generate(new SecureRandom()) : stored;
    deployment.writeZoneKey(zone, generation, new ReplicaKey(key, generation));
    return key.getPublicKey();
  }

  /** Replica 0 is written first, so it has the key if an interrupted run wrote any. */
  public @Nullable SigningKey findKey(int generation) {
    ReplicaKey key =
        deployment.getNodeDirectory(NodeId.ofReplica(zone, 0)).findZoneKey(zone, generation);
    return key == null ? null : key.signingKey();
  }

  public List<Path> listKeyFiles(int generation) {
    return NodeId.listReplicas(zone).stream()
        .map(replica -> deployment.getNodeDirectory(replica).getZoneKeyFile(zone, generation))
        .toList();
  }
}
