import com.zaxxer.hikari.HikariDataSource;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/** See tests/clients/pools/README.md. */
public class Pool {
  static final int PAUSE_MS = Integer.parseInt(System.getenv("PAUSE_MS"));
  static final HikariDataSource POOL = new HikariDataSource();

  static void run(Connection connection, String sql, int worker) throws SQLException {
    try (var statement = connection.prepareStatement(sql)) {
      statement.setInt(1, worker);
      statement.execute();
    }
  }

  static void request(int kind, int worker) throws SQLException {
    try (var connection = POOL.getConnection()) {
      if (kind > 0) {
        connection.setAutoCommit(false);
        run(connection, "UPDATE account SET balance = balance " + (kind == 1 ? "+" : "-") + " 1 WHERE id = ?", worker);
        connection.commit();
        connection.setAutoCommit(true);
      }
      if (kind != 1) run(connection, "SELECT balance FROM account WHERE id = ?", worker);
    }
  }

  static Void work(int worker) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    while (true) {
      Thread.sleep(random.nextInt(2 * PAUSE_MS));
      try {
        request(random.nextInt(3), worker);
        System.out.println("ok");
      } catch (SQLException error) {
        System.out.println("error " + error.getMessage().lines().findFirst().orElse(""));
      }
    }
  }

  public static void main(String[] arguments) {
    var url = URI.create(System.getenv("DATABASE_URL"));
    POOL.setJdbcUrl("jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?" + url.getRawQuery());
    POOL.setUsername(url.getUserInfo().split(":")[0]);
    POOL.setPassword(url.getUserInfo().split(":")[1]);
    POOL.setMaximumPoolSize(8);
    var threads = Executors.newFixedThreadPool(8);
    for (int worker = 0; worker < 8; worker++) {
      int own = worker;
      threads.submit(() -> work(own));
    }
  }
}
