package dev.waypost.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/// Marks a test that asserts the right behaviour, and is expected to fail for an open bug. It
/// counts as skipped while an assertion fails, and fails once the bug is gone. So it must show the
/// bug on every run.
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /// The name of the bug's file in `journal/bugs`, without `.md`.
  String value();
}
