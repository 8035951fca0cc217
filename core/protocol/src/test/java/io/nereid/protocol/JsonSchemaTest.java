package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.api.AccountView;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.FeedPage;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.evidence.SplitReceipt;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.grant.SignedGrantStatus;
import io.nereid.protocol.ledger.Claim;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Generates {@code docs/schemas.json}, the schemas of the OpenAPI file, from the API's records. */
class JsonSchemaTest {
  private static final Map<Class<?>, Map<String, Object>> SCALARS =
      Map.of(
          int.class,
          createObject("type", "integer", "minimum", 0),
          boolean.class,
          createObject("type", "boolean"),
          String.class,
          createObject("type", "string"));
  private static final Map<Class<?>, String> PATTERNS =
      Map.of(
          long.class,
          "^[0-9]+$",
          Long.class,
          "^[0-9]+$",
          Int128.class,
          "^-?[0-9]+$",
          Hash.class,
          "^[0-9a-fA-F]{64}$",
          PublicKey.class,
          "^[0-9a-fA-F]{64}$",
          Signature.class,
          "^[0-9a-fA-F]{128}$",
          Address.class,
          "^nrd1[a-z2-7]{64}$",
          Bytes.class,
          "^([0-9a-fA-F]{2})*$");

  private final Map<String, Object> schemas = new TreeMap<>();

  @Test
  void matchesCheckedInSchemasAndCoversOpenApiFile() throws IOException {
    Stream.of(
            Genesis.class,
            Submission.class,
            Outcome.class,
            ChannelView.class,
            ChannelEvidence.class,
            StatePage.class,
            SignedSearch.class,
            CreditPage.class,
            TitleList.class,
            TitleProof.class,
            Revocation.class,
            SplitReceipt.class,
            GrantEvidence.class,
            GrantRevocation.class,
            GrantList.class,
            DrawRequest.class,
            PreparedDraw.class,
            Draw.class,
            GrantQuery.class,
            SignedGrantStatus.class,
            PolicyOrder.class,
            PolicyView.class,
            FeedPage.class,
            ReplicaStatus.class,
            WatchtowerStatus.class,
            Claim.class,
            ClaimResult.class,
            LedgerBlockPage.class,
            LedgerStatus.class,
            SignedTopology.class,
            SupportLookup.class,
            SupportLookup.Answer.class,
            AccountView.class,
            DepositView.class,
            IncomingTransfer.Matches.class,
            WithdrawalView.class,
            ExitPage.class,
            ExitView.class,
            CursorView.class,
            AuditProof.class)
        .forEach(this::describeType);
    PinnedFiles.assertMatches("docs/schemas.json", Json.toPrettyString(schemas) + "\n");
    List<String> references =
        Pattern.compile("schemas.json#/([\\w.]+)")
            .matcher(Files.readString(Path.of("../../docs/openapi.yaml")))
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(references).isNotEmpty().isSubsetOf(schemas.keySet());
  }

  private Map<String, Object> describeType(Class<?> type) {
    Class<?> unboxed = MethodType.methodType(type).unwrap().returnType();
    if (SCALARS.containsKey(unboxed)) {
      return SCALARS.get(unboxed);
    } else if (PATTERNS.containsKey(type)) {
      return createObject("type", "string", "pattern", PATTERNS.get(type));
    }
    String name = TypeNames.getTypeName(type);
    if (!schemas.containsKey(name)) {
      schemas.put(name, describeBody(type));
    }
    return createObject("$ref", "#/" + name);
  }

  private Map<String, Object> describeBody(Class<?> type) {
    if (type.isEnum()) {
      return createObject("enum", List.of(type.getEnumConstants()));
    } else if (type.isInterface()) {
      return createObject(
          "oneOf", Stream.of(type.getPermittedSubclasses()).map(this::describeType).toList());
    }
    Map<String, Object> properties = new LinkedHashMap<>();
    Set<String> optional = new HashSet<>();
    for (Class<?> union : type.getInterfaces()) {
      if (union.isAnnotationPresent(JsonTypeInfo.class)) {
        properties.put(
            union.getAnnotation(JsonTypeInfo.class).property(),
            createObject("const", type.getAnnotation(JsonTypeName.class).value()));
      }
    }
    if (type == Entry.Checkpoint.class) {
      optional.add("type"); // CheckpointEvidence omits it.
    }
    if (type == SignedTransfer.class) {
      properties.putAll(
          createObject(
              "terms",
              describeType(Transfer.class),
              "signature",
              describeType(Signature.class),
              "grants",
              describeType(GrantChain.class)));
      optional.add("grants");
    } else {
      for (RecordComponent component : type.getRecordComponents()) {
        properties.put(
            TypeNames.getFieldName(component), describeComponent(component.getAnnotatedType()));
        if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
          optional.add(TypeNames.getFieldName(component));
        }
      }
      Map<String, Object> derived = new TreeMap<>();
      for (Method method : type.getDeclaredMethods()) {
        JsonProperty property = method.getAnnotation(JsonProperty.class);
        if (property != null && !properties.containsKey(property.value())) {
          derived.put(property.value(), describeComponent(method.getAnnotatedReturnType()));
        }
      }
      properties.putAll(derived);
      optional.addAll(derived.keySet());
    }
    return createObject(
        "type",
        "object",
        "required",
        properties.keySet().stream().filter(field -> !optional.contains(field)).toList(),
        "properties",
        properties);
  }

  private Map<String, Object> describeComponent(AnnotatedType type) {
    return type instanceof AnnotatedParameterizedType list
        ? createObject(
            "type", "array", "items", describeComponent(list.getAnnotatedActualTypeArguments()[0]))
        : describeType((Class<?>) type.getType());
  }

  private static Map<String, Object> createObject(Object... namesAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put((String) namesAndValues[i], namesAndValues[i + 1]);
    }
    return object;
  }
}
