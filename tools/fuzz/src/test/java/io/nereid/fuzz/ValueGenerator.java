package io.nereid.fuzz;

import io.nereid.peer.api.HistoryOperations;
import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.runtime.net.NodeId;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates valid values of any encodable type, with a bias toward boundaries. */
record ValueGenerator(RandomGenerator random) {
  private static final int MAX_ATTEMPTS = 200_000;
  private static final List<String> STRINGS =
      List.of("", "EUR", "order-17", "127.0.0.1", "\"\\\n\0", "\u00e9\u20ac\ud83d\ude00");

  Object generateValue(Type type) {
    if (type instanceof ParameterizedType list) {
      return Stream.generate(() -> generateValue(list.getActualTypeArguments()[0]))
          .limit(random.nextInt(8) == 0 ? 3 : random.nextInt(3))
          .toList();
    }
    Class<?> named = (Class<?>) type;
    if (named == int.class || named == Integer.class) {
      return (int) generateNumber(Integer.MAX_VALUE);
    } else if (named == long.class || named == Long.class) {
      return generateNumber(Long.MAX_VALUE);
    } else if (named == boolean.class || named == Boolean.class) {
      return random.nextBoolean();
    } else if (named == String.class) {
      return STRINGS.get(random.nextInt(STRINGS.size()));
    } else if (named == Hash.class) {
      return Hash.generate(random);
    } else if (named == Int128.class) {
      return new Int128(
          generateNumber(1L << 47) * (random.nextInt(8) == 0 ? -1 : 1), random.nextLong());
    } else if (named == Bytes.class) {
      return generateBytes(random.nextInt(12));
    } else if (named == Signature.class) {
      return new Signature(generateBytes(Signature.BYTES));
    } else if (named == SignedTransfer.class) {
      Transfer terms = (Transfer) generateValue(Transfer.class);
      return new SignedTransfer(
          terms,
          (Signature) generateValue(Signature.class),
          terms.grantId() == null ? null : (GrantChain) generateValue(GrantChain.class));
    } else if (named == HistoryOperations.PageRead.class) {
      // Its two channels must be equal, which chance would never achieve.
      var history =
          (HistoryOperations.HistoryRead) generateValue(HistoryOperations.HistoryRead.class);

      PageQuery query =
          new PageQuery(
              history.read().channel(),
              1 + random.nextInt(1 << 16),
              1 + random.nextInt(PageQuery.MAX_LIMIT),
              random.nextBoolean() ? null : "order-17");
      return new HistoryOperations.PageRead(history, query, random.nextBoolean());
    } else if (named == NodeId.class) {
      int index = random.nextInt(NodeId.REPLICAS_PER_ZONE);
      return chooseOne(NodeId.LEDGER, NodeId.ofWatchtower(index), NodeId.ofReplica(7, index));
    } else if (named.isEnum()) {
      return chooseOne(named.getEnumConstants());
    } else if (named.isSealed()) {
      return generateValue((Class<?>) chooseOne((Object[]) named.getPermittedSubclasses()));
    }
    return generateRecord(named);
  }

  /** Replaces one component at a time until the constructor accepts them all. */
  private Object generateRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Object[] arguments = Stream.of(components).map(this::generateComponent).toArray();
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      for (int attempt = 0; ; attempt++) {
        try {
          return constructor.newInstance(arguments);
        } catch (InvocationTargetException e) {
          if (attempt == MAX_ATTEMPTS || !(e.getCause() instanceof IllegalArgumentException)) {
            throw e;
          }
          int index = random.nextInt(components.length);
          arguments[index] = generateComponent(components[index]);
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new AssertionError("cannot generate a " + type.getName(), e);
    }
  }

  private @Nullable Object generateComponent(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean()
        ? null
        : generateValue(component.getGenericType());
  }

  private long generateNumber(long max) {
    return switch (random.nextInt(8)) {
      case 0 -> 0;
      case 1, 2 -> 1;
      case 3 -> random.nextInt(16);
      case 4, 5 -> random.nextInt(1 << 16);
      case 6 -> random.nextLong(max);
      default -> max;
    };
  }

  private Bytes generateBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return new Bytes(bytes);
  }

  private Object chooseOne(Object... options) {
    return options[random.nextInt(options.length)];
  }
}
