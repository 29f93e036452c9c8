import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Properties;

/** Follow URL OFFSETS prints Debezium's events, one to a line. */
public class Follow {
    public static void main(String[] arguments) {
        var url = URI.create(arguments[0]);
        var settings = new Properties();
        settings.put("name", "shop");
        settings.put("topic.prefix", "shop");
        settings.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
        settings.put("plugin.name", "pgoutput");
        settings.put("database.hostname", url.getHost());
        settings.put("database.port", "" + url.getPort());
        settings.put("database.user", url.getUserInfo().split(":")[0]);
        settings.put("database.password", url.getUserInfo().split(":")[1]);
        settings.put("database.dbname", url.getPath().substring(1));
        settings.put("offset.storage.file.filename", arguments[1]);
        settings.put("offset.flush.interval.ms", "1000");
        settings.put("provide.transaction.metadata", "true");
        settings.put("tombstones.on.delete", "false");
        settings.put("converter.schemas.enable", "false");

        var out = new BufferedWriter(new OutputStreamWriter(System.out));
        var engine = DebeziumEngine.create(Json.class).using(settings).notifying((events, committer) -> {
            try {
                for (var event : events) out.write(event.value() + "\n");
                out.flush();
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            for (var event : events) committer.markProcessed(event);
            committer.markBatchFinished();
        }).build();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                engine.close();
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }));
        engine.run();
    }
}
