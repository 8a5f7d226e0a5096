package dev.waypost.cluster.objects;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.Md5Utils;

/// Sends an object of unknown length, with one part of it in memory. Each request carries its
/// content's checksum, which the store tests. Closing it before [#finish] leaves no object.
final class ObjectUpload extends OutputStream {
  /// An object can have 10,000 parts.
  private static final int PART_BYTES = 16 << 20;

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
    return headway.await(() -> request.apply(body));
  }

  private void sendPart() {
    if (uploadId == null) {
      uploadId = s3.createMultipartUpload(begin -> begin.bucket(bucket).key(key)).uploadId();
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
      s3.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(uploadId));
    }
  }
}
