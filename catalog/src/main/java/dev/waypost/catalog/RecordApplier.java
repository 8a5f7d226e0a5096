package dev.waypost.catalog;

import static dev.waypost.catalog.CatalogRecords.reader;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.catalog.EditOutcome.Status;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.Layouts;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.model.ByteReader;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/// Carries out the journal's records, laid out as in [CatalogRecords]. Outcomes depend on nothing
/// but the records so far.
final class RecordApplier {
  private static final int COMMIT_HEADER_BYTES = 17;

  private final Journal journal;
  private final RecordTable table;
  private final Outcomes outcomes;
  private final CatalogWriter writer;
  private final Revisions revisions;
  private final Horizon horizon;

  /// The first version that was logged in this generation, or 0 until its snapshot is sealed.
  private volatile long firstLogged;

  private volatile @Nullable Horizon successor;

  RecordApplier(Journal journal, RecordTable table, Outcomes outcomes, CatalogWriter writer) {
    this.journal = journal;
    this.table = table;
    this.outcomes = outcomes;
    this.writer = writer;
    revisions = writer.catalog().revisions();
    horizon = writer.catalog().horizon();
    firstLogged = horizon.generation() == 0 ? 1 : 0;
  }

  long firstLogged() {
    return firstLogged;
  }

  /// Set once the version that ends this generation is visible.
  Optional<Horizon> successor() {
    return Optional.ofNullable(successor);
  }

  /// Skipping a record of a later format would make this node's catalog differ from the others'.
  static void checkKind(byte kind) {
    if (kind < CatalogRecords.STAGE || kind > CatalogRecords.COMMIT) {
      throw new IllegalArgumentException(
          "a catalog record of kind " + kind + " needs a newer node");
    }
  }

  /// Throws unless a record may come next, and returns its kind.
  byte check(MemorySegment record) {
    byte kind = CatalogRecords.kind(record);
    checkKind(kind);
    boolean fits =
        firstLogged > 0
            ? CatalogRecords.isLogged(kind) && successor == null
            : table.count() > 0
                ? !CatalogRecords.isLogged(kind) && kind != CatalogRecords.HEAD
                : kind == CatalogRecords.HEAD && CatalogRecords.horizon(record).equals(horizon);
    if (!fits) {
      throw new IllegalArgumentException(
          "a catalog record of kind %d cannot follow record %d of generation %d"
              .formatted(kind, table.count(), horizon.generation()));
    }
    return kind;
  }

  void apply(long address) {
    MemorySegment whole = journal.record(address);
    byte kind = check(whole);
    long place = table.add(address);
    switch (kind) {
      case CatalogRecords.HEAD, CatalogRecords.PART -> {}
      case CatalogRecords.CARRIED ->
          outcomes.add(place, new CarriedVersion(journal, writer).apply(table, place));
      case CatalogRecords.SEAL -> firstLogged = outcomes.version() + 1;
      case CatalogRecords.END -> end(place, CatalogRecords.horizon(whole));
      default ->
          outcomes.add(
              place, edit(kind, address, whole.asSlice(CatalogRecords.unsignedStart(whole))));
    }
  }

  private void end(long place, Horizon next) {
    boolean fits = writer.catalog().canMoveTo(next);
    outcomes.add(place, pass(fits ? Status.NO_EDIT : Status.INCOMPLETE, 0));
    successor = fits ? next : null;
  }

  private EditOutcome edit(byte kind, long address, MemorySegment record) {
    return switch (kind) {
      case CatalogRecords.COMMIT -> commit(address, record, EditRules.SCHEDULE);
      case CatalogRecords.UNGUARDED_COMMIT -> commit(address, record, EditRules.UNGUARDED_SCHEDULE);
      case CatalogRecords.UNMENDED_COMMIT -> commit(address, record, EditRules.UNMENDED_SCHEDULE);
      case CatalogRecords.LOOSE_COMMIT -> commit(address, record, EditRules.LOOSE_SCHEDULE);
      case CatalogRecords.KEEPING_COMMIT -> commit(address, record, EditRules.KEEP_PENDING);
      case CatalogRecords.OVERRIDING_COMMIT -> commit(address, record, EditRules.OVERRIDE_PENDING);
      case CatalogRecords.VERBATIM_COMMIT -> commit(address, record, EditRules.VERBATIM);
      case CatalogRecords.SETTINGS -> configure(reader(record, 1, record.byteSize() - 1));
      case CatalogRecords.TUNING -> tune(reader(record, 1, record.byteSize() - 1));
      case CatalogRecords.CLOCK -> setClock(reader(record, 1, Long.BYTES).i64());
      default -> pass(Status.NO_EDIT, 0);
    };
  }

  private EditOutcome setClock(long timeMillis) {
    return new EditOutcome(writer.setClock(timeMillis), Status.NO_EDIT, 0, 0, 0);
  }

  private EditOutcome configure(ByteReader in) {
    long timeMillis = in.i64();
    boolean strict = in.bool();
    OperatorSettings old = settings(in.text());
    return save(timeMillis, old.withStrict(strict));
  }

  private EditOutcome tune(ByteReader in) {
    long timeMillis = in.i64();
    Tuning tuning = Tuning.readFrom(in);
    OperatorSettings old = settings(in.text());
    return save(timeMillis, tuning.applyTo(old));
  }

  private OperatorSettings settings(String operator) {
    return writer.catalog().operator(operator).settings(outcomes.version());
  }

  private EditOutcome save(long timeMillis, OperatorSettings settings) {
    return new EditOutcome(writer.configure(timeMillis, settings), Status.NO_EDIT, 0, 0, 0);
  }

  private EditOutcome commit(long address, MemorySegment record, EditRules rules) {
    ByteReader header = reader(record, 1, COMMIT_HEADER_BYTES - 1);
    long timeMillis = header.i64();
    int expected = header.i32();
    long stagedBytes = (long) header.i32() * Long.BYTES;
    var listed = new ListedZones(writer.catalog(), timeMillis);
    for (ByteReader staged = reader(record, COMMIT_HEADER_BYTES, stagedBytes); staged.hasMore(); ) {
      long version = staged.i64();
      long stage = outcomes.has(version) ? table.address(outcomes.place(version)) : 0;
      if (stage == 0
          || journal.record(stage).get(JAVA_BYTE, 0) != CatalogRecords.STAGE
          || !addZones(stage, 1, listed)) {
        return pass(Status.INCOMPLETE, 0);
      }
    }
    long signatureBytes = journal.length(address) - record.byteSize();
    if (!addZones(address, signatureBytes + COMMIT_HEADER_BYTES + stagedBytes, listed)) {
      return pass(Status.INCOMPLETE, 0);
    }
    LongList zones = listed.addresses();
    boolean isOperators =
        CatalogRecords.editor(journal.record(address))
            .filter(editor -> !editor.isAdmin())
            .isPresent();
    OptionalInt refused =
        new Locks(writer, timeMillis, this::isAdmins).firstRefused(zones, isOperators, rules);
    if (refused.isPresent()) {
      return pass(Status.LOCKED, rules == EditRules.SCHEDULE ? refused.getAsInt() : 0);
    }
    if (expected != CatalogRecords.UNCONDITIONAL && !zones.isEmpty()) {
      Zone zone = ZoneCodec.decode(journal.region().memory(), zones.getLong(0));
      // Overriding commits went by the last revision, whatever its date.
      long asOfMillis = rules == EditRules.OVERRIDE_PENDING ? Long.MAX_VALUE : timeMillis;
      OptionalInt failure =
          Precondition.failure(revisions, outcomes.version(), asOfMillis, zone, expected);
      if (failure.isPresent()) {
        return pass(Status.PRECONDITION_FAILED, failure.getAsInt());
      }
    }
    long version = writer.edit(timeMillis, zones, rules);
    int changed = zones.size() - writer.implied() - writer.unchanged();
    return new EditOutcome(version, Status.APPLIED, changed, writer.unchanged(), 0);
  }

  /// A compaction may have dropped the revision by which a state first came, and so its editor.
  private boolean isAdmins(long version) {
    return version > horizon.version()
        && CatalogRecords.editor(journal.record(table.address(outcomes.place(version))))
            .filter(Editor::isAdmin)
            .isPresent();
  }

  /// False if the record has a handle of another generation, which here is some other revision's.
  private boolean addZones(long address, long offset, ListedZones zones) {
    MemorySegment memory = journal.region().memory();
    long end = address + journal.length(address);
    int generation = 0;
    for (long at = address + offset; at < end; ) {
      int length = ZoneCodec.length(memory, at);
      if (length == CatalogRecords.GENERATION_MARK) {
        generation = memory.get(Layouts.INT, at + Integer.BYTES);
        at += CatalogRecords.GENERATION_MARK_BYTES;
      } else if (length < 0 && generation != horizon.generation()) {
        return false;
      } else {
        at += zones.add(at);
      }
    }
    return true;
  }

  void save(Image.Out out) {
    byte[] end = successor().map(CatalogRecords::end).orElse(new byte[0]);
    out.fields().varint(firstLogged).blob(end);
  }

  void load(Image.In in) {
    firstLogged = in.fields().varint();
    byte[] end = in.fields().blob();
    successor = end.length == 0 ? null : CatalogRecords.horizon(MemorySegment.ofArray(end));
  }

  private EditOutcome pass(Status status, int currentRevision) {
    return new EditOutcome(writer.pass(), status, 0, 0, currentRevision);
  }
}
