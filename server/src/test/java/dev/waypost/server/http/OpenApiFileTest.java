package dev.waypost.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/// What generators of clients need from each request that is added to the OpenAPI file.
class OpenApiFileTest {
  private final JsonNode file =
      ApiJson.MAPPER.valueToTree(new Yaml().load(getClass().getResourceAsStream("/openapi.yaml")));
  private final List<JsonNode> operations = file.get("paths").findParents("responses");

  @Test
  void eachRequestHasANameOfItsOwnAndOneKnownTag() {
    assertThat(operations)
        .extracting(operation -> operation.path("operationId").asText())
        .doesNotContain("")
        .doesNotHaveDuplicates();
    assertThat(operations)
        .flatExtracting(operation -> List.of(operation.at("/tags/0").asText()))
        .isSubsetOf(file.get("tags").findValuesAsText("name"));
  }

  /// Go's client would round a coordinate to a float, and overflow on a `seq`.
  @Test
  void numbersHaveSixtyFourBits() {
    assertThat(all(file))
        .filteredOn(node -> Set.of("integer", "number").contains(node.path("type").asText()))
        .isNotEmpty()
        .allMatch(number -> number.path("format").asText().matches("int64|double"));
  }

  /// With two, TypeScript's type is their union, of which no field can be read. With no schema,
  /// Python's client returns nothing.
  @Test
  void eachAnswerHasOneFormWithASchema() {
    assertThat(
            file.findValues("responses").stream()
                .flatMap(each -> each.findValues("content").stream()))
        .isNotEmpty()
        .allMatch(content -> content.size() == 1 && content.elements().next().has("schema"));
  }

  /// Python's client sends a field's default even where the request refuses it, and TypeScript's
  /// demands the field.
  @Test
  void noFieldHasADefault() {
    assertThat(file.at("/components/schemas").findParents("default")).isEmpty();
  }

  /// Others get names such as `ListVisits200ResponseVisitsInner`.
  @Test
  void objectsWithFieldsAreNamedSchemas() {
    List<JsonNode> named = file.at("/components/schemas").valueStream().toList();
    assertThat(all(file))
        .filteredOn(node -> node.path("type").asText().equals("object") && node.has("properties"))
        .isNotEmpty()
        .allMatch(named::contains);
  }

  private static Stream<JsonNode> all(JsonNode node) {
    return Stream.concat(Stream.of(node), node.valueStream().flatMap(OpenApiFileTest::all));
  }
}
