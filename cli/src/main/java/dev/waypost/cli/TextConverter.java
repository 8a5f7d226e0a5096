package dev.waypost.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Refuses an argument that Java could not decode, since it would name something else.
final class TextConverter implements ITypeConverter<String> {
  @Override
  public String convert(String text) {
    if (text.indexOf('\ufffd') >= 0) {
      throw new TypeConversionException(
          "'" + text + "' is not in the locale's encoding; set LC_ALL to match your terminal");
    }
    return text;
  }
}
