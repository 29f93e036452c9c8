import static org.junit.Assert.*;

import jakarta.persistence.*;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.*;
import org.hibernate.SessionFactory;
import org.hibernate.annotations.JdbcTypeCode;
import org.hibernate.cfg.Configuration;
import org.hibernate.type.SqlTypes;
import org.junit.Test;

public class HibernateTest {
  public enum Status { NEW, PAID }

  @Entity(name = "Customer")
  @Inheritance(strategy = InheritanceType.JOINED)
  @SecondaryTable(name = "contact")
  public static class Customer {
    @Id @GeneratedValue Long id;
    @Column(unique = true, nullable = false) String email;
    @Version int version;
    @Column(table = "contact") String phone;
    @ElementCollection Set<String> tags = new HashSet<>();
    @OneToMany(mappedBy = "customer", cascade = CascadeType.ALL) List<Purchase> purchases = new ArrayList<>();
  }

  @Entity(name = "Company")
  public static class Company extends Customer {
    String taxNumber;
  }

  @Entity(name = "Purchase")
  public static class Purchase {
    @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
    @ManyToOne Customer customer;
    @Enumerated @JdbcTypeCode(SqlTypes.NAMED_ENUM) Status status = Status.NEW;
    BigDecimal total = BigDecimal.TEN;
    Instant placed = Instant.now();
    UUID token = UUID.randomUUID();
  }

  static SessionFactory open(String schemaAction) {
    return new Configuration()
        .addAnnotatedClass(Customer.class).addAnnotatedClass(Company.class).addAnnotatedClass(Purchase.class)
        .setProperty("hibernate.connection.url", Database.url())
        .setProperty("hibernate.hbm2ddl.auto", schemaAction)
        .buildSessionFactory();
  }

  @Test
  public void anApplicationCreatesUsesAndValidatesItsSchema() {
    try (var factory = open("create")) {
      factory.inTransaction(session -> {
        for (int number = 0; number < 120; number++) {
          var customer = number % 2 == 0 ? new Customer() : new Company();
          customer.email = "%03d".formatted(number);
          customer.tags.add("new");
          customer.purchases.addAll(List.of(new Purchase(), new Purchase()));
          customer.purchases.forEach(purchase -> purchase.customer = customer);
          session.persist(customer);
        }
      });
      factory.inTransaction(session -> {
        var paid = "update Purchase p set p.status = :status where p.customer.email < '010'";
        assertEquals(20, session.createMutationQuery(paid).setParameter("status", Status.PAID).executeUpdate());
        // Over joined tables, this takes writing WITH queries.
        assertEquals(60, session.createMutationQuery("update Company set taxNumber = 'none', version = 5").executeUpdate());
        session.remove(session.createSelectionQuery("from Customer where email = '000'", Customer.class)
            .setLockMode(LockModeType.PESSIMISTIC_WRITE).getSingleResult());
      });
      var stale = factory.fromTransaction(session ->
          session.createSelectionQuery("from Company order by email", Company.class).setFirstResult(2).setMaxResults(1).getSingleResult());
      assertEquals("005 none", stale.email + " " + stale.taxNumber);
      // A secondary table is written with MERGE.
      factory.inTransaction(session -> session.find(Company.class, stale.id).phone = "555");
      assertEquals("555", factory.fromTransaction(session -> session.find(Company.class, stale.id).phone));
      assertThrows(OptimisticLockException.class, () -> factory.inTransaction(session -> session.merge(stale)));
    }
    try (var factory = open("validate")) {
      var query = "select status, sum(total) from Purchase p where 'new' member of p.customer.tags group by status order by status";
      var totals = factory.fromTransaction(session -> session.createSelectionQuery(query, Object[].class).list());
      assertEquals("[[NEW, 2200.00], [PAID, 180.00]]", Arrays.deepToString(totals.toArray()));
    }
    open("update").close();
  }
}
