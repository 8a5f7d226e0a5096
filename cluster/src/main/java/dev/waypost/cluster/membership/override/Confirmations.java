package dev.waypost.cluster.membership.override;

import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.doubt.Doubts;
import dev.waypost.cluster.membership.status.Survey;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes an administrator's word to the nodes that wait for it. It needs no quorum.
public final class Confirmations {
  private static final Logger LOG = LoggerFactory.getLogger(Confirmations.class);
  private static final Method<Doubt, Boolean> CONFIRM =
      new Method<>("node.confirm/1", Doubt.class, Boolean.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Peers peers;
  private final WitnessWaits witnessWaits;

  public Confirmations(Peers peers, Doubts doubts, WitnessWaits witnessWaits) {
    this.peers = peers;
    this.witnessWaits = witnessWaits;
    peers.register(
        CONFIRM,
        doubt -> {
          doubts.confirm(doubt);
          return true;
        });
  }

  /// Returns whether anything waited for it.
  public boolean give(Doubt doubt, Supplier<Survey> surveyor) {
    Survey survey = surveyor.get();
    if (survey.waits().stream().noneMatch(wait -> wait.name().equals(doubt.word()))) {
      return false;
    }
    LOG.warn("An administrator has confirmed '{}'", doubt.word());
    if (doubt == Doubt.DISKS) {
      witnessWaits.end(survey, surveyor);
    }
    survey
        .doubters(doubt.word())
        .forEach(node -> Peers.await(peers.call(node, CONFIRM, doubt, TIMEOUT)));
    return true;
  }
}
