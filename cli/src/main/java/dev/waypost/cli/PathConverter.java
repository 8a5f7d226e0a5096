package dev.waypost.cli;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Reads the name of a file or folder. A URL would otherwise name a local folder such as `s3:`.
final class PathConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String text) {
    if (text.matches("(?s)[a-zA-Z][a-zA-Z0-9+.-]+://.*")) {
      throw new TypeConversionException(
          "'" + text + "' is a URL; give a file or folder on this machine");
    }
    return Path.of(text);
  }
}
