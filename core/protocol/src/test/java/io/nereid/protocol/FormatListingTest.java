package io.nereid.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.ServiceToken;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.HeadAttestation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.evidence.SplitReceipt;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.grant.SignedGrantStatus;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DatedOrder;
import io.nereid.protocol.ledger.LedgerBlock;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Pins the layout of every signed, hashed or client-visible type in {@code docs/formats.txt}. */
class FormatListingTest {
  private static final Map<Class<?>, String> PRIMITIVES =
      Map.of(
          int.class,
          "u32",
          Integer.class,
          "u32",
          long.class,
          "u64",
          Long.class,
          "u64",
          boolean.class,
          "bool",
          String.class,
          "string",
          Hash.class,
          "Hash",
          Int128.class,
          "Int128",
          Address.class,
          "Address",
          Signature.class,
          "Signature");

  private final Map<String, String> definitions = new TreeMap<>();

  @Test
  void matchesCheckedInListing() throws IOException {
    Stream.of(
            Genesis.class,
            Transfer.class,
            SplitReceipt.class,
            GrantEvidence.class,
            GrantList.class,
            DrawRequest.class,
            DrawRequest.Terms.class,
            PreparedDraw.class,
            PreparedDraw.Unpaid.Terms.class,
            PreparedDraw.Ended.Terms.class,
            Draw.class,
            GrantQuery.class,
            GrantQuery.Terms.class,
            SignedGrantStatus.class,
            SignedGrantStatus.Terms.class,
            PolicyView.class,
            ServiceToken.class,
            Entry.class,
            Submission.class,
            BatchFormat.IndexedOutcome.class,
            ChannelView.class,
            ChannelEvidence.class,
            StatePage.class,
            SignedSearch.class,
            SignedSearch.Terms.class,
            CreditPage.class,
            TitleProof.class,
            ReadAuthorization.class,
            Claim.class,
            DatedOrder.class,
            ExitAttestation.Message.class,
            HeadAttestation.Message.class,
            LedgerBlock.class,
            ClaimResult.class,
            Invoice.class,
            AuditProof.class)
        .forEach(this::describeType);
    PinnedFiles.assertMatches(
        "docs/formats.txt",
        "Fields of each type in encoding order. protocol.md defines the primitives. A test pins this file.\n\n"
            + String.join("\n", definitions.values()));
  }

  private String describeType(Class<?> type) {
    if (PRIMITIVES.containsKey(type)) {
      return PRIMITIVES.get(type);
    }
    if (type == Bytes.class) {
      return "bytes";
    }
    String name = TypeNames.getTypeName(type);
    if (type != PublicKey.class && type != SignedTransfer.class && !definitions.containsKey(name)) {
      definitions.put(name, name + describeBody(type));
    }
    return name;
  }

  private String describeBody(Class<?> type) {
    StringBuilder body = new StringBuilder();
    if (type.isEnum()) {
      body.append(" = enum\n");
      for (Object constant : type.getEnumConstants()) {
        body.append(
            "  %d %s\n"
                .formatted(
                    ((Enum<?>) constant).ordinal(), constant.toString().toLowerCase(Locale.ROOT)));
      }
    } else if (type.isRecord()) {
      body.append('\n');
      for (RecordComponent component : type.getRecordComponents()) {
        String field = TypeNames.getFieldName(component);
        body.append("  %s: %s\n".formatted(field, describeComponent(component.getAnnotatedType())));
      }
    } else {
      JsonTypeInfo json = type.getAnnotation(JsonTypeInfo.class);
      body.append(
          json == null ? " = union\n" : " = union, named in JSON by \"" + json.property() + "\"\n");
      for (Class<?> member : type.getPermittedSubclasses()) {
        JsonTypeName jsonName = member.getAnnotation(JsonTypeName.class);
        body.append(
            "  %d %s%s\n"
                .formatted(
                    member.getAnnotation(Variant.class).value(),
                    describeType(member),
                    jsonName == null ? "" : " \"" + jsonName.value() + "\""));
      }
    }
    return body.toString();
  }

  private String describeComponent(AnnotatedType type) {
    String name =
        type instanceof AnnotatedParameterizedType list
            ? "list of " + describeComponent(list.getAnnotatedActualTypeArguments()[0])
            : describeType((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class) ? "optional " + name : name;
  }
}
