package io.nereid.cluster.deploy;

import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The nodes in the format of Prometheus's file-based service discovery. */
final class PrometheusTargets {
  private static final String FILE_NAME = "prometheus-targets.json";

  private record Group(List<String> targets, Map<String, String> labels) {}

  private PrometheusTargets() {}

  static void write(Path directory, Topology topology) {
    JsonFiles.write(
        directory.resolve(FILE_NAME),
        topology.listPeers().stream().map(node -> createGroup(node, topology)).toList());
  }

  private static Group createGroup(Topology.Node node, Topology topology) {
    URI url = URI.create(node.url());
    Map<String, String> labels = new TreeMap<>();
    labels.put("__scheme__", url.getScheme());
    labels.put("instance", node.name().toString());
    labels.put("role", node.name().role().name().toLowerCase(Locale.ROOT));
    if (node.server() != null) {
      labels.put("server", node.server());
    }
    // A group of several zones labels each zone's metrics itself.
    if (node.name().role() == NodeId.Role.ZONE && topology.groups() == null) {
      labels.put("zone", Integer.toString(node.name().zone()));
    }
    return new Group(List.of(url.getAuthority()), labels);
  }
}
