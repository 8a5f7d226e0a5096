package dev.waypost.testing;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/// SeaweedFS on loopback, with one bucket. Until it is closed, every S3 client of this JVM goes
/// there, and looks for keys nowhere else.
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "backups";

  private final Path folder;
  private final int port;
  private final Process server;

  /// @param port the first of eight free ones
  public S3Server(Path folder, int port) throws IOException {
    this.folder = folder;
    this.port = port;
    settingsVia(port).forEach(System::setProperty);
    server = start("../testing/seaweedfs", folder.toString(), String.valueOf(port));
    if (!put(BUCKET, "") || !put(BUCKET + "/up", "1")) {
      close();
      throw new IOException("SeaweedFS did not start; see " + folder.resolve("log"));
    }
  }

  /// The system properties of a client that reaches it through this port of loopback.
  public Map<String, String> settingsVia(int anyPort) {
    return Map.of(
        "aws.endpointUrlS3", "http://127.0.0.1:" + anyPort,
        "aws.region", "us-east-1",
        "aws.accessKeyId", "tester",
        "aws.secretAccessKey", "secret",
        "aws.disableEc2Metadata", "true",
        "aws.configFile", folder + "/none",
        "aws.sharedCredentialsFile", folder + "/none");
  }

  public StoreProxy newProxy() throws IOException {
    return new StoreProxy(port);
  }

  /// Has the clients that are made from now on go through a new proxy.
  public StoreProxy behindProxy() throws IOException {
    StoreProxy proxy = newProxy();
    settingsVia(proxy.port()).forEach(System::setProperty);
    return proxy;
  }

  /// Changes a setting for the clients that are made until the result is closed.
  public AutoCloseable with(String setting, String value) {
    System.setProperty(setting, value);
    return () -> System.setProperty(setting, settingsVia(port).get(setting));
  }

  private boolean put(String path, String content) throws IOException {
    Process curl =
        start(
            "curl",
            "-sf",
            "--retry",
            "60",
            "--retry-delay",
            "1",
            "--retry-all-errors",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-utester:secret",
            "-Hx-amz-content-sha256: UNSIGNED-PAYLOAD",
            "-HContent-Type: text/plain",
            "-XPUT",
            "-d",
            content,
            "http://127.0.0.1:" + port + "/" + path);
    return curl.onExit().join().exitValue() == 0;
  }

  private Process start(String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
        .start();
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
    settingsVia(port).keySet().forEach(System::clearProperty);
  }
}
