import static org.junit.Assert.*;

import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;
import org.junit.*;

public class JdbcTest {
  Connection db;

  @Before
  public void connect() throws SQLException {
    db = DriverManager.getConnection(Database.url());
    db.setAutoCommit(false);
  }

  @After
  public void rollBack() throws SQLException {
    db.close();
  }

  /** Some columns of each row, such as "a|b, c|d". */
  static String text(ResultSet rows, String... columns) throws SQLException {
    var lines = new StringJoiner(", ");
    while (rows.next()) {
      var line = new StringJoiner("|");
      for (var column : columns) line.add(rows.getString(column));
      lines.add(line.toString());
    }
    return lines.toString();
  }

  @Test
  public void valuesComeBackAsTheyWent() throws SQLException {
    var names = "status, token, placed, details, tags, receipt";
    var insert = db.prepareStatement(
        "INSERT INTO purchase (customer_id, " + names + ") VALUES (1, ?, ?, ?, ?::jsonb, ?, ?) RETURNING " + names);
    var placed = OffsetDateTime.parse("2024-02-29T23:59:01.000005Z");
    // After a few times the driver prepares it on the server, and switches to binary.
    for (int time = 0; time < 10; time++) {
      var token = UUID.randomUUID();
      insert.setObject(1, "paid", Types.OTHER);
      insert.setObject(2, token);
      insert.setObject(3, placed);
      insert.setString(4, "{\"a\":1}");
      insert.setArray(5, db.createArrayOf("text", new String[] {"a b", null}));
      insert.setBytes(6, new byte[] {0, -1});
      var row = insert.executeQuery();
      assertTrue(row.next());
      assertEquals("paid", row.getObject(1));
      assertEquals(token, row.getObject(2));
      assertEquals(placed, row.getObject(3, OffsetDateTime.class));
      assertEquals("{\"a\": 1}", row.getString(4));
      assertArrayEquals(new String[] {"a b", null}, (String[]) row.getArray(5).getArray());
      assertArrayEquals(new byte[] {0, -1}, row.getBytes(6));
    }
  }

  @Test
  public void aBatchGivesItsKeysAndAFailedOneIsUndone() throws SQLException {
    var insert = db.prepareStatement("INSERT INTO customer (email, balance) VALUES (?, ?)", new String[] {"email"});
    var emails = new ArrayList<String>();
    for (int number = 0; number < 1000; number++) {
      emails.add("%04d".formatted(number));
      insert.setString(1, emails.get(number));
      insert.setBigDecimal(2, new BigDecimal("0.01"));
      insert.addBatch();
    }
    assertEquals(1000, Arrays.stream(insert.executeBatch()).sum());
    assertEquals(String.join(", ", emails), text(insert.getGeneratedKeys(), "email"));

    var savepoint = db.setSavepoint();
    for (var email : List.of("new", "0007")) {
      insert.setString(1, email);
      insert.addBatch();
    }
    assertEquals("23505", assertThrows(BatchUpdateException.class, insert::executeBatch).getSQLState());
    db.rollback(savepoint);

    var select = db.createStatement();
    select.setFetchSize(64);
    assertEquals(String.join(", ", emails), text(select.executeQuery("SELECT email FROM customer WHERE balance < 1 ORDER BY 1"), "email"));
  }

  @Test
  public void theMetadataDescribesTheSchema() throws SQLException {
    var meta = db.getMetaData();
    assertEquals("information_schema, pg_catalog, public", text(meta.getSchemas(), "TABLE_SCHEM"));
    assertEquals("customer|TABLE, purchase|TABLE, unpaid|VIEW",
        text(meta.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE"));
    assertEquals("id|int8|19|YES|null, email|varchar|80|NO|where receipts go, balance|numeric|12|NO|null",
        text(meta.getColumns(null, "public", "customer", "%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "IS_AUTOINCREMENT", "REMARKS"));
    assertEquals("status|'new'::status", text(meta.getColumns(null, "public", "purchase", "status"), "TYPE_NAME", "COLUMN_DEF"));
    assertEquals("id|purchase_pkey", text(meta.getPrimaryKeys(null, "public", "purchase"), "COLUMN_NAME", "PK_NAME"));
    assertEquals("customer_id|customer|0", text(meta.getImportedKeys(null, "public", "purchase"), "FKCOLUMN_NAME", "PKTABLE_NAME", "DELETE_RULE"));
    assertEquals("purchase", text(meta.getExportedKeys(null, "public", "customer"), "FKTABLE_NAME"));
    assertEquals("id|A, customer_id|A, placed|D", text(meta.getIndexInfo(null, "public", "purchase", false, false), "COLUMN_NAME", "ASC_OR_DESC"));
    assertEquals("id", text(meta.getBestRowIdentifier(null, "public", "customer", 0, false), "COLUMN_NAME"));
    assertTrue(text(meta.getTablePrivileges(null, "public", "customer"), "PRIVILEGE").contains("SELECT"));
    assertTrue(text(meta.getTypeInfo(), "TYPE_NAME").contains("status"));
    assertEquals("", text(meta.getFunctions(null, "public", "%")) + text(meta.getProcedures(null, "public", "%")) + text(meta.getUDTs(null, "public", "status", null)));
    assertEquals(63, meta.getMaxColumnNameLength());

    var columns = db.prepareStatement("SELECT email FROM customer").getMetaData();
    assertEquals("customer|0", columns.getTableName(1) + "|" + columns.isNullable(1));
  }

  @Test
  public void aQueryTimesOut() throws SQLException {
    var statement = db.createStatement();
    statement.setQueryTimeout(1);
    assertEquals("57014", assertThrows(SQLException.class, () -> statement.execute("SELECT pg_sleep(60)")).getSQLState());
  }
}
