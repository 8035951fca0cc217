package io.nereid.fuzz;

import io.nereid.client.merchant.WebhookEvent;
import io.nereid.client.store.KeyFile;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.cluster.ClusterManifest;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.node.config.NodeDirectory;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.Route;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.Topic;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the encodings of all modules on the class path, so that a new one needs no listing. */
final class Formats {
  /** A binary encoding: a {@link Codec} or {@link Topic} constant, or the codec of a type. */
  record Binary(String name, Type type, Codec<Object> codec, @Nullable Integer topicId) {}

  private static final String PRODUCT_CLASS =
      "io/nereid/(protocol|runtime|replication|peer|ledger|watchtower|zone|client)/.*\\.class";

  /** The stored types that no constant and no {@link Variant} reveals. */
  private static final List<String> WALLET_VALUES =
      List.of(
          "io.nereid.client.store.WalletStore$Head",
          "io.nereid.client.store.WalletStore$Identity",
          "io.nereid.client.store.WalletStore$Position",
          "io.nereid.client.store.WalletStore$Summary",
          "io.nereid.client.store.OrphanedTransfers$Stored",
          "io.nereid.client.store.StoredCredits$Retention",
          "io.nereid.client.store.StoredDraws$Slot",
          "io.nereid.client.store.StoredZoneTime$Sample",
          "io.nereid.client.store.UnpaidWithdrawals$Stored",
          "io.nereid.client.store.PaymentIndex$SimilarReferences",
          "io.nereid.client.wallet.ExitChallenger$Progress");

  private static final List<Class<?>> CLASSES = listProductClasses();

  private Formats() {}

  /** Returns the constants, the unions and the wallet's values, by name. */
  static List<Binary> listBinaryRoots() {
    List<Binary> formats = new ArrayList<>();
    for (Class<?> type : CLASSES) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            && !type.getSimpleName().equals("DerivedCodecs")
            && (field.getType() == Codec.class || field.getType() == Topic.class)) {
          formats.add(readConstant(field));
        } else if (isOperationConstant(field)) {
          formats.addAll(listOperationFormats(field));
        }
      }
      if (isUnion(type) || WALLET_VALUES.contains(type.getName())) {
        formats.add(deriveBinary(type));
      }
    }
    formats.sort(Comparator.comparing(Binary::name));
    return formats;
  }

  /** Returns the operations that gateways call, by name. */
  static Map<String, Operation<?, ?>> listOperations() {
    Map<String, Operation<?, ?>> operations = new TreeMap<>();
    CLASSES.stream()
        .flatMap(type -> Stream.of(type.getDeclaredFields()))
        .filter(Formats::isOperationConstant)
        .forEach(field -> operations.put(getName(field), (Operation<?, ?>) readValue(field)));
    return operations;
  }

  /** Returns the roots, then the codec of each record that they or an API record contain. */
  static List<Binary> listBinaryFormats() {
    Map<String, Binary> formats = new TreeMap<>();
    List<Binary> roots = listBinaryRoots();
    roots.forEach(root -> formats.put(root.name, root));
    Stream.concat(roots.stream().map(Binary::type), listProtocolRecords())
        .flatMap(type -> listReachableTypes(type).stream())
        .forEach(type -> formats.computeIfAbsent(getName(type), _ -> deriveBinary(type)));
    return List.copyOf(formats.values());
  }

  /** Returns the types of the HTTP bodies and of the JSON files. */
  static List<Class<?>> listJsonTypes() {
    return Stream.concat(
            listProtocolRecords(),
            Stream.of(
                BlockId.class,
                ClientConfig.class,
                ClusterManifest.class,
                EvidenceBackup.class,
                KeyFile.class,
                NetworkSpec.class,
                NodeDirectory.Settings.class,
                WebhookEvent.class))
        .sorted(Comparator.comparing(Formats::getName))
        .toList();
  }

  /** Returns the records, unions and enums in an encoding of {@code root}. */
  static Set<Class<?>> listReachableTypes(Type root) {
    Set<Class<?>> types = new LinkedHashSet<>();
    collectTypes(root, types);
    return types;
  }

  /** Returns a name such as {@code zone.replica.Command.Execute}. */
  static String getName(Class<?> type) {
    return type.getName().replace("io.nereid.", "").replace('$', '.');
  }

  private static void collectTypes(Type type, Set<Class<?>> types) {
    if (type instanceof ParameterizedType list) {
      collectTypes(list.getActualTypeArguments()[0], types);
    } else if (type instanceof Class<?> named
        && (named.isRecord() || named.isEnum() || isUnion(named))
        && types.add(named)) {
      if (named.isRecord()) {
        Stream.of(named.getRecordComponents())
            .forEach(component -> collectTypes(component.getGenericType(), types));
      } else if (!named.isEnum()) {
        Stream.of(named.getPermittedSubclasses()).forEach(member -> collectTypes(member, types));
      }
    }
  }

  private static Stream<Class<?>> listProtocolRecords() {
    return Stream.concat(
        CLASSES.stream()
            .filter(type -> type.getPackage() == Submission.class.getPackage())
            .filter(type -> type.getEnclosingClass() == null && (type.isRecord() || isUnion(type))),
        Stream.of(
            AuditProof.class,
            Claim.class,
            Genesis.class,
            LedgerHead.class,
            Receipt.class,
            TitleProof.class));
  }

  private static boolean isUnion(Class<?> type) {
    return type.isSealed() && type.getPermittedSubclasses()[0].isAnnotationPresent(Variant.class);
  }

  @SuppressWarnings("unchecked")
  private static Binary deriveBinary(Class<?> type) {
    return new Binary(getName(type), type, (Codec<Object>) Codec.of(type), null);
  }

  @SuppressWarnings("unchecked")
  private static Binary readConstant(Field field) {
    Type type = getTypeArgument(field, 0);
    return readValue(field) instanceof Topic<?> topic
        ? new Binary(getName(field), type, (Codec<Object>) topic.codec(), topic.id())
        : new Binary(getName(field), type, (Codec<Object>) readValue(field), null);
  }

  private static boolean isOperationConstant(Field field) {
    return Modifier.isStatic(field.getModifiers()) && field.getType() == Operation.class;
  }

  /** A result that travels as JSON has the public format. */
  @SuppressWarnings("unchecked")
  private static List<Binary> listOperationFormats(Field field) {
    Operation<Object, Object> operation = (Operation<Object, Object>) readValue(field);
    String name = getName(field);
    Binary arguments =
        new Binary(name + "_ARGUMENTS", getTypeArgument(field, 0), operation.argumentCodec(), null);
    return operation.route() != null && operation.route().renderer().equals(Route.Renderer.DOCUMENT)
        ? List.of(arguments)
        : List.of(
            arguments,
            new Binary(name + "_RESULT", getTypeArgument(field, 1), operation.resultCodec(), null));
  }

  private static String getName(Field field) {
    return getName(field.getDeclaringClass()) + "." + field.getName();
  }

  private static Type getTypeArgument(Field field, int index) {
    return ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[index];
  }

  private static Object readValue(Field field) {
    field.setAccessible(true);
    try {
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new AssertionError(e);
    }
  }

  private static List<Class<?>> listProductClasses() {
    List<Class<?>> classes = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      Path path = Path.of(entry);
      try {
        if (path.endsWith("target/classes") && Files.isDirectory(path)) {
          collectClasses(path, classes);
        } else if (path.getFileName().toString().matches("nereid-.*\\.jar")) {
          try (FileSystem jar = FileSystems.newFileSystem(path)) {
            collectClasses(jar.getPath("/"), classes);
          }
        }
      } catch (IOException | ClassNotFoundException e) {
        throw new AssertionError("cannot list the classes in " + path, e);
      }
    }
    return classes;
  }

  private static void collectClasses(Path root, List<Class<?>> classes)
      throws IOException, ClassNotFoundException {
    try (Stream<Path> files = Files.walk(root)) {
      for (String file : files.map(path -> root.relativize(path).toString()).toList()) {
        if (file.matches(PRODUCT_CLASS)) {
          String name = file.replaceFirst("\\.class$", "").replace('/', '.');
          classes.add(Class.forName(name, false, Formats.class.getClassLoader()));
        }
      }
    }
  }
}
