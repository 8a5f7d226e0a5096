package dev.waypost.server.kafka;

import java.lang.reflect.Field;

/// Private fields of Kafka's clients, for the bounds on memory that they have no setting for.
public final class KafkaFields {
  private KafkaFields() {}

  public static Object get(Class<?> type, String name, Object owner) {
    try {
      return field(type, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Kafka's client has changed", e);
    }
  }

  public static void set(Class<?> type, String name, Object owner, Object value) {
    try {
      field(type, name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Kafka's client has changed", e);
    }
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
