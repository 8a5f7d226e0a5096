package dev.waypost.cluster.objects;

import dev.waypost.model.DurableFiles.Content;
import dev.waypost.model.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/// Files under a path in a bucket of an S3-compatible store. The address, region and keys come from
/// the usual `AWS_*` settings, which are read at the first request.
public final class BucketStore implements ObjectStore {
  public static final String SCHEME = "s3://";

  /// Longer than the SDK waits for an answer before it tries again.
  static final Duration WRITE_PATIENCE = Duration.ofSeconds(45);

  private static final Pattern URL =
      Pattern.compile(SCHEME + "(\\w[\\w.-]+)((?:/(?!\\.\\.?(?:/|$))[^/]+)*)/?");
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int PAST_THE_END = 416;

  private interface Request<T> {
    T to(S3Client s3) throws IOException;
  }

  private final String bucket;

  /// Empty, or ends in a slash.
  private final String prefix;

  private final @Nullable Duration readPatience;
  private final Duration writePatience;
  private @Nullable S3Client client;

  /// @throws MalformedException unless it is `s3://BUCKET` or `s3://BUCKET/PATH`
  public BucketStore(String url) {
    this(url, null, WRITE_PATIENCE);
  }

  /// @param readPatience the longest that [#read] may take, with its retries
  /// @param writePatience the longest that an upload may stand still
  public BucketStore(String url, @Nullable Duration readPatience, Duration writePatience) {
    this.writePatience = writePatience;
    this.readPatience = readPatience;
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new MalformedException("'" + url + "' is not of the form s3://BUCKET/PATH");
    }
    bucket = parts.group(1);
    prefix = (parts.group(2) + "/").substring(1);
  }

  @Override
  public Map<String, Stat> list(String folder) throws IOException {
    String start = folder.isEmpty() ? prefix : prefix + folder + "/";
    return ask(
        folder,
        s3 -> {
          Map<String, Stat> found = new HashMap<>();
          for (var page :
              s3.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start).delimiter("/"))) {
            for (var file : page.contents()) {
              found.put(file.key().substring(start.length()), new Stat(file.size(), file.eTag()));
            }
            for (var inner : page.commonPrefixes()) {
              String key = inner.prefix();
              found.put(key.substring(start.length(), key.length() - 1), new Stat(0, ""));
            }
          }
          // Consoles make a folder as an empty object with the folder's own name.
          found.remove("");
          return found;
        });
  }

  @Override
  public Optional<Stat> stat(String name) throws IOException {
    try {
      var file = ask(name, s3 -> s3.headObject(head -> head.bucket(bucket).key(prefix + name)));
      return Optional.of(new Stat(file.contentLength(), file.eTag()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public InputStream open(String name) throws IOException {
    return new RangeStream(this, name);
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    if (length == 0) {
      return new byte[0];
    }
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return ask(
        name,
        s3 -> {
          try {
            Supplier<byte[]> request =
                () ->
                    s3.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name).range(range))
                        .asByteArrayUnsafe();
            return readPatience == null ? request.get() : new Headway(readPatience).await(request);
          } catch (S3Exception e) {
            if (e.statusCode() == PAST_THE_END) {
              return new byte[0];
            }
            throw e;
          }
        });
  }

  @Override
  public void write(String name, Content content) throws IOException {
    ask(
        name,
        s3 -> {
          try (var upload = new ObjectUpload(s3, bucket, prefix + name, writePatience)) {
            content.writeTo(upload);
            upload.finish();
            return true;
          }
        });
  }

  @Override
  public boolean replace(String name, @Nullable Stat expected, byte[] content) throws IOException {
    boolean saved;
    try {
      saved = putIf(name, expected == null ? null : expected.tag(), content);
      if (!saved && expected != null && stat(name).equals(Optional.of(expected))) {
        // Some stores give a tag in quotes, and match it only without them.
        saved = putIf(name, expected.tag().replace("\"", ""), content);
      }
    } catch (IOException e) {
      if (!holds(name, content)) {
        throw e;
      }
      saved = true;
    }
    return saved || holds(name, content);
  }

  /// Settles a write whose answer was lost. The SDK sends it again, and is refused for its own
  /// first try.
  private boolean holds(String name, byte[] content) throws IOException {
    return stat(name).isPresent() && Arrays.equals(read(name, 0, content.length + 1), content);
  }

  private boolean putIf(String name, @Nullable String tag, byte[] content) throws IOException {
    return ask(
        name,
        s3 -> {
          try (var upload = new ObjectUpload(s3, bucket, prefix + name, writePatience)) {
            upload.putWhole(content, put -> tag == null ? put.ifNoneMatch("*") : put.ifMatch(tag));
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED || e.statusCode() == CONFLICT) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  public void delete(String name) throws IOException {
    ask(name, s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
  }

  @Override
  public boolean guardsContent() {
    return true;
  }

  /// A bucket has neither folders nor locks, and its owner says who may read it.
  @Override
  public Optional<Closeable> claim(String folder, String lock) {
    return Optional.of(() -> {});
  }

  private <T> T ask(String name, Request<T> request) throws IOException {
    try {
      return request.to(client());
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(this + "/" + name);
    } catch (NoSuchBucketException e) {
      throw new NoSuchStoreException(this + "/" + name + ": " + e.getMessage());
    } catch (SdkException | UncheckedIOException e) {
      throw new IOException(this + "/" + name + ": " + e.getMessage(), e);
    }
  }

  private synchronized S3Client client() {
    if (client == null) {
      // Stores other than Amazon's seldom have a host name for each bucket.
      try (S3Client usual = builder().build()) {
        boolean elsewhere = usual.serviceClientConfiguration().endpointOverride().isPresent();
        client = builder().forcePathStyle(elsewhere).build();
      }
    }
    return client;
  }

  /// Many stores lack the SDK's chunks with trailing checksums, so [ObjectUpload] sends its own.
  /// The JDK's client loses the reason of a refusal that answers `Expect: 100-continue`.
  private static S3ClientBuilder builder() {
    return S3Client.builder()
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
  }

  @Override
  public String toString() {
    return SCHEME + bucket + ("/" + prefix).substring(0, prefix.length());
  }
}
