import java.io.StringReader;
import java.io.StringWriter;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.replication.PGReplicationStream;

/** Exercises pgJDBC against the server in DATABASE_URL. */
public final class CheckJdbc {
  private static final int TIMEOUT_MILLISECONDS = 60_000;
  private static final String QUERY_CANCELED = "57014";

  private CheckJdbc() {}

  /** JDBC takes the role and the password beside the URL. The rest of the URL is unchanged. */
  private static Connection openConnection() throws SQLException {
    return openConnection(new Properties());
  }

  private static Connection openConnection(Properties properties) throws SQLException {
    String url = System.getenv("DATABASE_URL");
    String userInfo = URI.create(url).getRawUserInfo();
    String[] credentials = userInfo.split(":");
    String jdbcUrl = "jdbc:" + url.replace(userInfo + "@", "");
    properties.setProperty("user", credentials[0]);
    properties.setProperty("password", credentials[1]);
    return DriverManager.getConnection(jdbcUrl, properties);
  }

  private static void assertEqual(Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new AssertionError("got " + actual + ", expected " + expected);
    }
  }

  private static void checkCopy(Connection connection) throws Exception {
    String rows =
        IntStream.range(0, 10_000).mapToObj(id -> id + "\tname\n").collect(Collectors.joining());
    connection.createStatement().execute("CREATE TABLE items (id int PRIMARY KEY, name text)");
    CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
    copyManager.copyIn("COPY items FROM STDIN", new StringReader(rows));
    StringWriter output = new StringWriter();
    copyManager.copyOut("COPY (TABLE items ORDER BY id) TO STDOUT", output);
    assertEqual(output.toString(), rows);
  }

  private static void checkBatch(Connection connection) throws SQLException {
    PreparedStatement insert = connection.prepareStatement("INSERT INTO items VALUES (?)");
    for (int index = 1; index <= 100; index++) {
      insert.setInt(1, -index);
      insert.addBatch();
    }
    assertEqual(IntStream.of(insert.executeBatch()).sum(), 100);
  }

  private static void checkNotification(Connection listener, Connection sender)
      throws SQLException {
    listener.createStatement().execute("LISTEN events");
    sender.createStatement().execute("NOTIFY events, 'loaded'");
    var notifications = listener.unwrap(PGConnection.class).getNotifications(TIMEOUT_MILLISECONDS);
    assertEqual(notifications[0].getParameter(), "loaded");
  }

  private static String getErrorState(Statement statement, String query) {
    try {
      statement.execute(query);
      return "no error";
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  private static void checkCancel(Connection connection, Connection observer) throws Exception {
    Statement statement = connection.createStatement();
    CompletableFuture<String> state =
        CompletableFuture.supplyAsync(() -> getErrorState(statement, "SELECT pg_sleep(60)"));
    String query = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    while (!state.isDone() && !observer.createStatement().executeQuery(query).next()) {
      Thread.sleep(10);
    }
    statement.cancel();
    assertEqual(state.get(), QUERY_CANCELED);
  }

  private static void checkReplication(Connection writer) throws Exception {
    Properties properties = new Properties();
    properties.setProperty("replication", "database");
    properties.setProperty("assumeMinServerVersion", "10");
    properties.setProperty("preferQueryMode", "simple");
    writer.createStatement().execute("CREATE PUBLICATION everything FOR ALL TABLES");
    try (Connection connection = openConnection(properties)) {
      var api = connection.unwrap(PGConnection.class).getReplicationAPI();
      var slot = api.createReplicationSlot().logical().withSlotName("feed");
      slot.withOutputPlugin("pgoutput").make();
      writer.createStatement().execute("UPDATE items SET name = 'new' WHERE id = 7");
      var builder = api.replicationStream().logical().withSlotName("feed");
      builder.withSlotOption("proto_version", 1).withSlotOption("publication_names", "everything");
      try (PGReplicationStream stream = builder.start()) {
        for (char expectedType : "BRUC".toCharArray()) {
          ByteBuffer message = stream.read();
          assertEqual((char) message.get(), expectedType);
        }
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (Connection connection = openConnection();
        Connection otherConnection = openConnection()) {
      checkCopy(connection);
      checkBatch(connection);
      checkNotification(connection, otherConnection);
      checkCancel(connection, otherConnection);
      checkReplication(connection);
    }
  }
}
