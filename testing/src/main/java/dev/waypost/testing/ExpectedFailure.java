package dev.waypost.testing;

import static org.junit.jupiter.api.Assertions.fail;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/// Carries out [KnownBug]. Any exception but a failed assertion still fails the test.
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    run(test, call.getExecutable().getAnnotation(KnownBug.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void run(Invocation<@Nullable Void> test, String bug) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError expected) {
      throw new TestAbortedException("the known bug " + bug + " is still there", expected);
    }
    fail(
        "The known bug "
            + bug
            + " is gone. Remove its mark, and its line in docs/known-issues.md.");
  }
}
