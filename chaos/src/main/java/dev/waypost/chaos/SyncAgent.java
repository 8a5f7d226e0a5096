package dev.waypost.chaos;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A Java agent that shows a [FaultyDisk] each sync of a channel or a mapping in its folder. It
/// hooks the JDK itself, so it sees the syncs of libraries too. Linux only.
public final class SyncAgent {
  /// Called by the JDK with a file descriptor.
  public static final LongConsumer CHANNEL = descriptor -> onSync(SyncAgent::opened, descriptor);

  /// Called by the JDK with an address.
  public static final LongConsumer MAPPING = address -> onSync(SyncAgent::mapped, address);

  private static final String CHANNEL_CLASS = "sun/nio/ch/FileChannelImpl";
  private static final String MAPPING_CLASS = "java/nio/MappedMemoryUtils";
  private static final long PAGE_BYTES = 4096;
  private static final Set<FaultyDisk> DISKS = ConcurrentHashMap.newKeySet();
  private static boolean installed;

  private interface Finder {
    Path find(long handle) throws IOException;
  }

  private SyncAgent() {}

  /// `arguments` is a disk's folder and its store, with a comma between.
  public static void premain(String arguments, Instrumentation instrumentation) throws IOException {
    String[] paths = arguments.split(",", 2);
    install(instrumentation);
    new FaultyDisk(Path.of(paths[0]), Path.of(paths[1])).attach();
  }

  /// Hooks this JVM, once.
  public static synchronized void install(Instrumentation instrumentation) {
    if (installed) {
      return;
    }
    Map<String, Consumer<CodeBuilder>> hooks =
        Map.of(CHANNEL_CLASS, SyncAgent::hookChannel, MAPPING_CLASS, SyncAgent::hookMapping);
    Set<String> hooked = ConcurrentHashMap.newKeySet();
    ClassFileTransformer transformer =
        new ClassFileTransformer() {
          @Override
          public byte @Nullable [] transform(
              ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] in) {
            Consumer<CodeBuilder> hook = type == null ? null : hooks.get(name);
            if (hook == null) {
              return null;
            }
            byte[] changed = withHook(in, hook);
            hooked.add(name);
            return changed;
          }
        };
    instrumentation.addTransformer(transformer, true);
    try {
      for (String name : hooks.keySet()) {
        instrumentation.retransformClasses(Class.forName(name.replace('/', '.')));
      }
    } catch (ClassNotFoundException | UnmodifiableClassException e) {
      throw new LinkageError("this JDK syncs files differently", e);
    } finally {
      instrumentation.removeTransformer(transformer);
    }
    if (!hooked.equals(hooks.keySet())) {
      throw new LinkageError("could hook only " + hooked);
    }
    installed = true;
  }

  static Set<FaultyDisk> disks() {
    return DISKS;
  }

  private static byte[] withHook(byte[] type, Consumer<CodeBuilder> hook) {
    CodeTransform first =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            hook.accept(code);
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(type),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("force"), first));
  }

  private static void hookChannel(CodeBuilder code) {
    ClassDesc descriptor = describe(FileDescriptor.class);
    call(
        code,
        "CHANNEL",
        () ->
            code.aload(0)
                .getfield(ClassDesc.ofInternalName(CHANNEL_CLASS), "fd", descriptor)
                .invokestatic(
                    ClassDesc.of("sun.nio.ch.IOUtil"),
                    "fdVal",
                    MethodTypeDesc.of(CD_int, descriptor))
                .i2l());
  }

  private static void hookMapping(CodeBuilder code) {
    call(code, "MAPPING", () -> code.lload(code.parameterSlot(1)));
  }

  /// The JDK's classes cannot name this one, so they ask the system class loader for it.
  private static void call(CodeBuilder code, String field, Runnable pushArgument) {
    ClassDesc loader = describe(ClassLoader.class);
    ClassDesc reflected = describe(Field.class);
    ClassDesc consumer = describe(LongConsumer.class);
    code.invokestatic(loader, "getSystemClassLoader", MethodTypeDesc.of(loader))
        .ldc(SyncAgent.class.getName())
        .invokevirtual(loader, "loadClass", MethodTypeDesc.of(CD_Class, CD_String))
        .ldc(field)
        .invokevirtual(CD_Class, "getField", MethodTypeDesc.of(reflected, CD_String))
        .aconst_null()
        .invokevirtual(reflected, "get", MethodTypeDesc.of(CD_Object, CD_Object))
        .checkcast(consumer);
    pushArgument.run();
    code.invokeinterface(consumer, "accept", MethodTypeDesc.of(CD_void, CD_long));
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.of(type.getName());
  }

  private static void onSync(Finder finder, long handle) {
    if (DISKS.isEmpty() || handle < 0) {
      return;
    }
    try {
      Path file = finder.find(handle);
      Path name = Files.readSymbolicLink(file);
      for (FaultyDisk disk : DISKS) {
        if (name.startsWith(disk.folder())) {
          disk.onSync(file.startsWith("/proc/self/fd") ? file : name, name);
        }
      }
    } catch (IOException e) {
      SyncAgent.<RuntimeException>throwAsIs(e);
    }
  }

  private static Path opened(long descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  private static Path mapped(long address) throws IOException {
    Path mappings = Path.of("/proc/self/map_files");
    long page = address & -PAGE_BYTES;
    Path small = mappings.resolve("%x-%x".formatted(page, page + PAGE_BYTES));
    if (Files.isSymbolicLink(small)) {
      return small;
    }
    try (Stream<Path> all = Files.list(mappings)) {
      return all.filter(
              mapping -> {
                String[] range = String.valueOf(mapping.getFileName()).split("-", 2);
                return Long.parseLong(range[0], 16) <= address
                    && address < Long.parseLong(range[1], 16);
              })
          .findAny()
          .orElseThrow(() -> new IOException("no file is mapped at " + address));
    }
  }

  /// The hooked method declares `IOException`, though the interface between does not.
  @SuppressWarnings("unchecked")
  private static <E extends Exception> void throwAsIs(Exception e) throws E {
    throw (E) e;
  }
}
