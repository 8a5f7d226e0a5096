package dev.waypost.cluster.objects;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/// Sends an object of unknown length, with one part of it in memory. Each request carries its
/// content's checksum, which the store tests. Closing it before [#finish] leaves no object.
final class ObjectUpload extends OutputStream {
  /// An object can have 10,000 parts.
  private static final int PART_BYTES = 16 << 20;

  /// A smaller body fits a socket's buffer, so its answer is read.
  private static final int BUFFERED_BYTES = 16 << 10;

  private static final Set<Integer> REFUSALS = Set.of(400, 401, 403, 404);

  private final S3Client s3;
  private final String bucket;
  private final String key;
  private final Duration patience;
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private final List<CompletedPart> parts = new ArrayList<>();
  private @Nullable String uploadId;

  ObjectUpload(S3Client s3, String bucket, String key, Duration patience) {
    this.patience = patience;
    this.s3 = s3;
    this.bucket = bucket;
    this.key = key;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (unsent.size() == PART_BYTES) {
        sendPart();
      }
      int count = Math.min(length - done, PART_BYTES - unsent.size());
      unsent.write(bytes, offset + done, count);
      done += count;
    }
  }

  void finish() {
    if (uploadId == null) {
      putWhole(unsent.toByteArray(), UnaryOperator.identity());
      return;
    }
    sendPart();
    s3.completeMultipartUpload(
        end ->
            end.bucket(bucket)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(all -> all.parts(parts)));
    uploadId = null;
  }

  /// Sends the object in one request.
  void putWhole(byte[] bytes, UnaryOperator<PutObjectRequest.Builder> condition) {
    var put =
        PutObjectRequest.builder().bucket(bucket).key(key).contentMD5(Md5Utils.md5AsBase64(bytes));
    var _ = send(bytes, body -> s3.putObject(condition.apply(put).build(), body));
  }

  private <T> T send(byte[] bytes, Function<RequestBody, T> request) {
    var headway = new Headway(patience);
    var body =
        RequestBody.fromContentProvider(
            () -> headway.sending(bytes), bytes.length, "application/octet-stream");
    try {
      return headway.await(() -> request.apply(body));
    } catch (SdkClientException e) {
      if (bytes.length >= BUFFERED_BYTES && e.getCause() instanceof IOException) {
        throwAnyRefusal(e);
      }
      throw e;
    }
  }

  /// A store may refuse a body and hang up while it is being sent, and its answer is then lost.
  /// Beginning an upload in parts takes the same rights, has no body, and changes no object.
  private void throwAnyRefusal(SdkClientException broken) {
    try {
      String id = new Headway(patience).await(this::beginParts);
      try {
        var _ = new Headway(patience).await(() -> abort(id));
      } catch (SdkException e) {
        broken.addSuppressed(e);
      }
    } catch (S3Exception e) {
      if (REFUSALS.contains(e.statusCode())) {
        e.addSuppressed(broken);
        throw e;
      }
    } catch (SdkException e) {
      broken.addSuppressed(e);
    }
  }

  private String beginParts() {
    return s3.createMultipartUpload(begin -> begin.bucket(bucket).key(key)).uploadId();
  }

  private AbortMultipartUploadResponse abort(String id) {
    return s3.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(id));
  }

  private void sendPart() {
    if (uploadId == null) {
      uploadId = beginParts();
    }
    byte[] bytes = unsent.toByteArray();
    int number = parts.size() + 1;
    var sent =
        send(
            bytes,
            body ->
                s3.uploadPart(
                    part ->
                        part.bucket(bucket)
                            .key(key)
                            .uploadId(uploadId)
                            .partNumber(number)
                            .contentMD5(Md5Utils.md5AsBase64(bytes)),
                    body));
    parts.add(CompletedPart.builder().partNumber(number).eTag(sent.eTag()).build());
    unsent.reset();
  }

  @Override
  public void close() {
    if (uploadId != null) {
      var _ = abort(uploadId);
    }
  }
}
