package dev.waypost.catalog;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/// What has been cut off a [Journal], in files beside it that are named after the bytes' places.
///
/// A torn write and damage look alike, and no record can be found behind a damaged length. So every
/// byte is kept, since it may be the last copy of an edit.
record CutEnds(Path journal) {
  private static final int PIECE_BYTES = 1 << 20;

  /// Keeps what the journal has from an address on, unless that is all zeros.
  Optional<Path> keep(FileChannel channel, long from) throws IOException {
    long to = endOfData(channel, from);
    if (to == from) {
      return Optional.empty();
    }
    Path file = journal.resolveSibling(prefix() + from + "-" + to);
    DurableFiles.write(
        file,
        out -> {
          for (long at = from; at < to; ) {
            at += channel.transferTo(at, to - at, Channels.newChannel(out));
          }
        });
    return Optional.of(file);
  }

  List<Path> files() throws IOException {
    return DurableFiles.list(journal.resolveSibling("")).stream()
        .filter(file -> file.getFileName().toString().startsWith(prefix()))
        .toList();
  }

  private String prefix() {
    return journal.getFileName() + ".cut-";
  }

  /// The end of the last piece that is not all zeros.
  private static long endOfData(FileChannel channel, long from) throws IOException {
    byte[] zeros = new byte[PIECE_BYTES];
    ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
    long end = from;
    for (long at = from; channel.read(piece.clear(), at) > 0; at += piece.position()) {
      if (!Arrays.equals(piece.array(), 0, piece.position(), zeros, 0, piece.position())) {
        end = at + piece.position();
      }
    }
    return end;
  }
}
