package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Voter;
import dev.waypost.engine.recall.PossibleExits;
import dev.waypost.engine.recall.Recall;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.model.MalformedException;
import dev.waypost.record.Claims;
import dev.waypost.record.Recomputed;
import dev.waypost.record.ReviewVerdict;
import dev.waypost.store.ErasedVisits;
import dev.waypost.store.Retention;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What an [Entry] can order besides positions.
public sealed interface Command {
  /// Only makes sure that there is an entry.
  record Nothing() implements Command {}

  /// A null value deletes the note.
  record Note(String key, byte @Nullable [] value) implements Command {}

  /// Devices join or leave a group: see [Memberships]. Only rules 6 and later have it.
  record Members(String pageKey, boolean join, List<String> devices) implements Command {}

  /// A null operator means all of them.
  record Reclassify(@Nullable String operator, long editVersion) implements Command {}

  record Retire(String operator, String device) implements Command {}

  /// What reviews of saved tracks have found. Only rules 4 and later have it.
  record Correct(List<ReviewVerdict> verdicts) implements Command {}

  /// What look-ups of held positions have found. Only rules 4 and later have it.
  record Answer(List<Recall> recalls) implements Command {}

  /// What a look-up of a device's exits has found. Only rules 4 and later have it.
  record RuleOut(PossibleExits answer) implements Command {}

  /// Bounds the judging of its own entry, which without it has no bound.
  record Meter(Allowance allowance) implements Command {}

  /// Positions of these operators have been refused since the last entry, or would have been.
  record Refused(Set<String> operators) implements Command {}

  /// Rows of history, which are saved and not judged. Only rules 4 and later have it.
  record Import(byte[] rows) implements Command {}

  /// What a recomputation has found for one device. Only rules 4 and later have it.
  record Recompute(Claims.Offer offer) implements Command {}

  /// A recomputation begins to be applied, or has been. Only rules 4 and later have it.
  record Apply(Recomputed.Note note) implements Command {}

  record Retain(Retention retention) implements Command {}

  /// The first step of an erasure: see [ErasureNotes]. Only rules 4 and later have it.
  record Erase(Erasure order) implements Command {}

  /// The second step: some of the visits that it takes, in order of episode.
  record EraseVisits(String id, List<ErasedVisits.Removal> visits, boolean last)
      implements Command {}

  /// The second step, a page of the log at a time. It takes the place of [EraseVisits].
  record RemoveVisits(String id, ErasedVisits.Page page) implements Command {}

  /// One of the [Pieces] of a large command, numbered from 0. Only rules 4 and later have it.
  record Piece(String id, int number, int count, byte[] bytes) implements Command {}

  /// The owner writes a checkpoint after this entry.
  ///
  /// @param cut whether the history's open segments are finished first
  /// @param audit whether it ends a round that a standby is to confirm. Before rules 6, only then
  ///   does the digest take in every device
  record Checkpoint(boolean cut, boolean audit) implements Command {}

  /// The history's open segments are finished, with no checkpoint.
  record Cut() implements Command {}

  /// The slots from `at` become a new shard. It is the last command of its entry.
  record Split(int at, List<Voter> founders) implements Command {}

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Nothing _ -> out.u8(0);
      case Note note -> {
        out.u8(note.value == null ? 1 : 2).text(note.key);
        if (note.value != null) {
          out.blob(note.value);
        }
      }
      case Reclassify edit ->
          out.u8(3).text(edit.operator == null ? "" : edit.operator).varint(edit.editVersion);
      case Piece piece ->
          out.u8(40).text(piece.id).varint(piece.number).varint(piece.count).blob(piece.bytes);
      case Members members -> {
        out.u8(71).text(members.pageKey).bool(members.join).varint(members.devices.size());
        members.devices.forEach(out::text);
      }
      case Import imported -> out.u8(50).blob(imported.rows);
      case Recompute(Claims.Offer offer) -> offer.verdict().writeTo(out.u8(51).i64(offer.token()));
      case Apply apply -> out.u8(52).blob(apply.note.toBytes());
      case Retain retain -> out.u8(4).blob(retain.retention.toBytes());
      case Checkpoint checkpoint -> out.u8(6).bool(checkpoint.cut).bool(checkpoint.audit);
      case Cut _ -> out.u8(77);
      case Retire retire -> out.u8(7).text(retire.operator).text(retire.device);
      case Erase erase -> erase.order.writeTo(out.u8(30));
      case EraseVisits erase -> {
        out.u8(31).text(erase.id).varint(erase.visits.size());
        erase.visits.forEach(visit -> out.text(visit.episode()).varint(visit.version()));
        out.bool(erase.last);
      }
      case RemoveVisits remove -> remove.page.writeTo(out.u8(32).text(remove.id));
      case Meter meter -> meter.allowance.writeTo(out.u8(8));
      case Refused refused -> {
        out.u8(70).varint(refused.operators.size());
        refused.operators.forEach(out::text);
      }
      case Correct correct -> {
        out.u8(9).varint(correct.verdicts.size());
        correct.verdicts.forEach(verdict -> verdict.writeTo(out));
      }
      case Answer answer -> {
        out.u8(20).varint(answer.recalls.size());
        answer.recalls.forEach(recall -> recall.writeTo(out));
      }
      case RuleOut ruleOut -> ruleOut.answer.writeTo(out.u8(21));
      case Split split -> Voter.writeAll(out.u8(5).varint(split.at), split.founders);
    }
  }

  static Command readFrom(ByteReader in) {
    return switch (in.u8()) {
      case 0 -> new Nothing();
      case 71 ->
          new Members(in.text(), in.bool(), Stream.generate(in::text).limit(in.count()).toList());
      case 1 -> new Note(in.text(), null);
      case 2 -> new Note(in.text(), in.blob());
      case 3 -> {
        String operator = in.text();
        yield new Reclassify(operator.isEmpty() ? null : operator, in.varint());
      }
      case 4 -> new Retain(Retention.fromBytes(in.blob()));
      case 5 -> new Split(in.count(), Voter.readAll(in));
      case 6 -> new Checkpoint(in.bool(), in.bool());
      case 7 -> new Retire(in.text(), in.text());
      case 8 -> new Meter(Allowance.readFrom(in));
      case 9 ->
          new Correct(Stream.generate(() -> ReviewVerdict.readFrom(in)).limit(in.count()).toList());
      case 20 -> new Answer(Stream.generate(() -> Recall.readFrom(in)).limit(in.count()).toList());
      case 21 -> new RuleOut(PossibleExits.readFrom(in));
      case 30 -> new Erase(Erasure.readFrom(in));
      case 31 ->
          new EraseVisits(
              in.text(),
              Stream.generate(() -> new ErasedVisits.Removal(in.text(), in.count()))
                  .limit(in.count())
                  .toList(),
              in.bool());
      case 32 -> new RemoveVisits(in.text(), ErasedVisits.Page.readFrom(in));
      case 40 -> new Piece(in.text(), in.count(), in.count(), in.blob());
      case 50 -> new Import(in.blob());
      case 51 -> new Recompute(new Claims.Offer(in.i64(), ReviewVerdict.readFrom(in)));
      case 52 -> new Apply(Recomputed.Note.fromBytes(in.blob()));
      case 70 -> new Refused(Set.copyOf(Stream.generate(in::text).limit(in.count()).toList()));
      case 77 -> new Cut();
      default -> throw new MalformedException("a shard's log holds a command of a later release");
    };
  }
}
