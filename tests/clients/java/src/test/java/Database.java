import java.net.URI;

final class Database {
  /** DATABASE_URL, as JDBC writes it. */
  static String url() {
    var url = URI.create(System.getenv("DATABASE_URL"));
    var login = url.getUserInfo().split(":");
    return "jdbc:postgresql://%s:%d%s?user=%s&password=%s"
        .formatted(url.getHost(), url.getPort(), url.getPath(), login[0], login[1]);
  }
}
