package dev.waypost.store;

import dev.waypost.model.*;
import dev.waypost.model.pack.*;
import java.util.*;

/// The bytes and the CPU of packing the entries in a file of ShardEntries.
public class PackCost {
  public static void main(String[] args) throws Exception {
    List<byte[]> entries = RowCost.read(args[0]);
    List<byte[]> spared = entries.stream().map(e -> Arrays.copyOf(e, e.length + 16)).toList();
    var packer = new RowPacker();
    var unpacker = new RowUnpacker();
    var out = new ByteWriter();
    List<byte[]> packed = new ArrayList<>();
    double before = 0;
    double after = 0;
    for (byte[] entry : entries) {
      out.clear();
      packer.pack(entry, 0, entry.length, out);
      before += entry.length;
      after += out.size();
      var in = new ByteReader(out.toByteArray());
      packed.add(out.i64(0).i64(0).toByteArray());
      unpacker.unpack(in);
      if (!Arrays.equals(in.raw(in.remaining()), entry)) {
        throw new AssertionError();
      }
    }
    for (int pass = 0; pass < 15; pass++) {
      RowCost.time("parse", () -> entries.forEach(RowCost::parse));
      RowCost.time("pack", () -> spared.forEach(e -> { out.clear(); packer.pack(e, 0, e.length - 16, out); }));
      RowCost.time("unpack", () -> packed.forEach(e -> unpacker.unpack(new ByteReader(e, 0, e.length - 16))));
    }
    RowCost.report();
    System.out.printf("%.2f bytes a row become %.2f%n", before / RowCost.rows, after / RowCost.rows);
  }
}
