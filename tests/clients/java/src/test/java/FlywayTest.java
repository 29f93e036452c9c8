import static org.junit.Assert.*;

import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.flywaydb.core.api.configuration.FluentConfiguration;
import org.flywaydb.database.postgresql.PostgreSQLConfigurationExtension;
import org.junit.*;

/** A migration that waits for Flyway's other connection would wait for ever, hence the time limit. */
public class FlywayTest {
  @Rule public org.junit.rules.Timeout limit = org.junit.rules.Timeout.seconds(120);

  static FluentConfiguration flyway(String... locations) {
    return Flyway.configure().dataSource(Database.url(), null, null).locations(locations).cleanDisabled(false);
  }

  static String ask(String sql) throws SQLException {
    try (var db = DriverManager.getConnection(Database.url())) {
      var row = db.createStatement().executeQuery(sql);
      return row.next() ? row.getString(1) : null;
    }
  }

  @After
  public void cleanLeavesNothing() throws SQLException {
    flyway().schemas("public", "reports").load().clean();
    assertNull(ask("SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace"));
    assertNull(ask("SELECT typname FROM pg_type WHERE typnamespace = 'public'::regnamespace"));
    try (var db = DriverManager.getConnection(Database.url())) {
      db.createStatement().execute("DROP SCHEMA IF EXISTS reports");
    }
  }

  @Test
  public void migratesOnceAndValidates() throws SQLException {
    var flyway = flyway("migrations").load();
    assertEquals(3, flyway.migrate().migrationsExecuted);
    assertEquals("ann 12.50", ask("SELECT name || ' ' || sum FROM spending"));
    flyway.validate();
    assertEquals(0, flyway.migrate().migrationsExecuted);
    assertFalse(flyway("migrations", "concurrent").load().validateWithResult().validationSuccessful);
  }

  @Test
  public void migratesInOneTransaction() {
    assertEquals(3, flyway("migrations").group(true).load().migrate().migrationsExecuted);
  }

  @Test
  public void aFailedMigrationLeavesNoTrace() throws SQLException {
    assertThrows(FlywayException.class, flyway("migrations", "broken").load()::migrate);
    assertNull(ask("SELECT to_regclass('refund')"));
    assertEquals("2", flyway("migrations").load().info().current().getVersion().toString());
  }

  /** On PostgreSQL too, the build would wait for a lock that is held in a transaction. */
  @Test
  public void buildsAnIndexConcurrently() {
    var flyway = flyway("migrations", "concurrent");
    flyway.getConfigurationExtension(PostgreSQLConfigurationExtension.class).setTransactionalLock(false);
    assertEquals(4, flyway.load().migrate().migrationsExecuted);
  }

  @Test
  public void ofServersThatStartTogetherOneRunsEachMigration() throws Exception {
    Callable<Integer> start = () -> flyway("migrations").load().migrate().migrationsExecuted;
    var servers = Executors.newCachedThreadPool();
    int executed = 0;
    for (var server : servers.invokeAll(Collections.nCopies(4, start))) executed += server.get();
    servers.shutdown();
    assertEquals(3, executed);
  }
}
