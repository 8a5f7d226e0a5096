package dev.waypost.server.malformed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.model.Erasure;
import dev.waypost.server.auth.AdminKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedListTest {
  private long nowMillis;
  private final MalformedList list = new MalformedList(() -> nowMillis++);

  @Test
  void aFloodPushesOutNeitherARarerCauseNorAnotherOperators() {
    add(list, "acme", "device is missing");
    add(list, "globex", "lat \"x\" is not a number");
    for (int i = 0; i < 1_000; i++) {
      add(list, "acme", "line %d: lat \"x%d\" is not a number".formatted(i, i));
    }
    assertThat(causes("acme"))
        .hasSize(MessageFaults.MOST_PER_OPERATOR)
        .startsWith("line 999: lat \"x999\" is not a number")
        .endsWith("device is missing");
    assertThat(causes("globex")).hasSize(1);
  }

  @Test
  void manyOperatorsShareABoundedList() {
    add(list, "quiet", "device is missing");
    for (int i = 0; i < 2 * MessageFaults.MOST; i++) {
      add(list, "operator " + i % 300, "line " + i);
    }
    assertThat(list.newest(null, Integer.MAX_VALUE)).hasSize(MessageFaults.MOST);
    assertThat(causes("quiet")).hasSize(1);
  }

  @Test
  void copiesCountOnceAndOtherNodesCountsAddUp() {
    var other = new MalformedList(() -> nowMillis++);
    add(list, "acme", "device is missing");
    other.keep(list.newest(null, 9));
    add(list, "acme", "device is missing");
    add(other, "acme", "device is missing");

    List<MessageFault> gathered = new ArrayList<>(other.newest("acme", 9));
    gathered.addAll(list.newest("acme", 9));
    assertThat(MessageFaults.join(gathered))
        .singleElement()
        .extracting(MessageFault::count, MessageFault::firstMillis, MessageFault::lastMillis)
        .containsExactly(3L, 0L, 2L);
  }

  @Test
  void aMessageIsCopiedOnlyByARoundThatBeganAfterIt() {
    list.onNews(() -> {});
    add(list, "acme", "first");
    CompletableFuture<Void> first = list.copied();
    var answer = new CompletableFuture<Void>();
    var _ = list.copy(_ -> answer);
    add(list, "acme", "second");
    assertThat(first).isNotDone();

    answer.complete(null);
    assertThat(first).isDone();
    assertThat(list.copied()).isNotDone();
    var _ =
        list.copy(
            _ -> {
              throw new IllegalStateException("no other node is within reach");
            });
    assertThat(list.copied()).isCompleted();
  }

  @Test
  void aLongMessageIsCutAndShowsNoKey() {
    String message = "key=" + JoinSecret.random().adminKey() + "&" + "é".repeat(9_000);
    Consumer<String> causes = list.causesOf("acme", "mqtt", "vans", message.getBytes(UTF_8));
    for (int i = 0; i < 1_000; i++) {
      causes.accept("line " + i);
    }
    assertThat(list.newest("acme", 99))
        .hasSize(20)
        .extracting(MessageFault::message)
        .containsOnly("key=[key]&" + "é".repeat(390) + "…");
  }

  @Test
  void aFaultIsKeptForAWeek() {
    add(list, "acme", "device is missing");
    nowMillis = MessageFaults.KEPT.toMillis();
    long version = list.tidy();
    assertThat(causes("acme")).hasSize(1);
    assertThat(list.tidy()).isGreaterThan(version);
    assertThat(causes("acme")).isEmpty();
  }

  private static void add(MalformedList to, String operator, String cause) {
    to.causesOf(operator, "mqtt", "vans", new byte[0]).accept(cause);
  }

  private List<String> causes(String operator) {
    return list.newest(operator, 1_000).stream().map(fault -> fault.subject().cause()).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "traccar", "osmand"})
  void whatTheAdminKeySentForAnOperatorIsNotListedForIt(String way) {
    list.causesOf("acme", way, AdminKey.FIRST.holder().keyId(), "rival,van,52.2".getBytes(UTF_8))
        .accept("bad lat");
    list.causesOf("acme", "mqtt", "admin", new byte[0]).accept("its own topic");

    assertThat(causes("acme")).containsExactly("its own topic");
    assertThat(list.newest(null, 9)).hasSize(2);
  }

  @Test
  void anErasureTakesOnlyThoseOfTheAdminKeyThatMayBeItsDevices() {
    for (String row : List.of("other,2,x", "acme,van-21,x", "acme,2,x", "acme-west,2,x")) {
      list.causesOf(null, "http", "admin", ("operator,device,lat\n" + row).getBytes(UTF_8))
          .accept(row);
    }
    list.causesOf("acme", "osmand", "admin", "id=2&lat=x".getBytes(UTF_8)).accept("for acme");
    list.causesOf("other", "osmand", "admin", "id=2&lat=x".getBytes(UTF_8)).accept("for other");
    var order = new Erasure("1", "acme", "2", 0, 1, nowMillis);

    list.removeIf(fault -> fault.isErasedBy(order));

    assertThat(list.newest(null, 9))
        .map(fault -> fault.subject().cause())
        .containsExactlyInAnyOrder("other,2,x", "acme,van-21,x", "acme-west,2,x", "for other");
  }

  @Test
  void anErasureTakesAMessageThatWasCutBeforeItsDevice() {
    list.causesOf("acme", "traccar", "admin", ("x".repeat(500) + " van").getBytes(UTF_8))
        .accept("bad time");
    var order = new Erasure("1", "acme", "van", 0, 1, nowMillis);

    list.removeIf(fault -> fault.isErasedBy(order));

    assertThat(list.newest(null, 9)).isEmpty();
  }
}
