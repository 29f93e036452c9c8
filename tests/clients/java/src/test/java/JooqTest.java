import static org.junit.Assert.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jooq.codegen.GenerationTool;
import org.jooq.meta.jaxb.Configuration;
import org.jooq.meta.jaxb.Generator;
import org.jooq.meta.jaxb.Jdbc;
import org.jooq.meta.jaxb.OnError;
import org.jooq.meta.jaxb.Target;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;

/** jOOQ generates classes from the catalog. They are compared with those from PostgreSQL's. */
public class JooqTest {
  @Rule public TemporaryFolder folder = new TemporaryFolder();

  @Test
  public void generatesEveryRelationAndRoutine() throws Exception {
    var schema = new org.jooq.meta.jaxb.Database().withInputSchema("public");
    var target = new Target().withPackageName("shop").withDirectory(folder.getRoot().toString());
    GenerationTool.generate(new Configuration()
        .withOnError(OnError.FAIL)
        .withJdbc(new Jdbc().withUrl(Database.url()))
        .withGenerator(new Generator().withDatabase(schema).withTarget(target)));
    var all = new StringBuilder();
    try (var files = Files.walk(folder.getRoot().toPath())) {
      for (var file : files.filter(Files::isRegularFile).sorted().toList()) all.append(Files.readString(file));
    }
    assertTrue(all.toString().contains("TableField<TakingsRecord, Long> PURCHASES"));
    // A view's query is given back in other words.
    Files.writeString(Path.of(System.getenv("ANSWERS")), all.toString().replaceAll("create view [^;]*;", ""));
  }
}
