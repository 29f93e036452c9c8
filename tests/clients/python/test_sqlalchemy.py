"""The life of a project: Alembic writes and runs its migrations, and the ORM uses the tables."""

import enum
import os
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import pytest
import sqlalchemy as sa
from alembic import command
from alembic.config import Config
from sqlalchemy.dialects.postgresql import ARRAY, JSONB, insert
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship, selectinload

engine = sa.create_engine(os.environ["DATABASE_URL"].replace("postgres:", "postgresql:"))
Status = enum.Enum("Status", "new paid sent")


class Base(DeclarativeBase):
    pass


class Customer(Base):
    __tablename__ = "customer"
    id: Mapped[int] = mapped_column(sa.Identity(), primary_key=True)
    email: Mapped[str] = mapped_column(sa.String(80), unique=True, comment="where receipts go")
    purchases: Mapped[list["Purchase"]] = relationship(order_by="Purchase.id", cascade="all, delete-orphan")
    __table_args__ = (sa.Index("customer_lower_email", sa.func.lower(email)),)


class Purchase(Base):
    __tablename__ = "purchase"
    id: Mapped[int] = mapped_column(primary_key=True)
    customer_id: Mapped[int] = mapped_column(sa.ForeignKey("customer.id", ondelete="CASCADE"), index=True)
    status: Mapped[Status] = mapped_column(server_default="new")
    total: Mapped[Decimal] = mapped_column(sa.Numeric(12, 2))
    tax: Mapped[Decimal] = mapped_column(sa.Computed("total / 5"))
    placed: Mapped[datetime] = mapped_column(sa.DateTime(timezone=True), server_default=sa.func.now())
    details: Mapped[dict | None] = mapped_column(JSONB)
    tags: Mapped[list[str] | None] = mapped_column(ARRAY(sa.Text))
    __table_args__ = (
        sa.CheckConstraint("total >= 0", name="total_is_positive"),
        sa.Index("unpaid", "placed", postgresql_where=sa.text("status = 'new'")),
    )


@pytest.fixture(scope="module")
def project(tmp_path_factory):
    directory = tmp_path_factory.mktemp("project")
    command.init(Config(directory / "alembic.ini"), str(directory / "migrations"))
    env = Path(directory, "migrations/env.py")
    env.write_text(env.read_text().replace("target_metadata = None", "target_metadata = config.attributes['metadata']"))
    config = Config(directory / "alembic.ini", attributes={"metadata": Base.metadata})
    config.set_main_option("sqlalchemy.url", engine.url.render_as_string(hide_password=False))
    migrate(config)
    return config


def migrate(config):
    command.revision(config, autogenerate=True)
    command.upgrade(config, "head")
    # It fails if the database, as reflected, differs from the models.
    command.check(config)


def test_the_orm(project):
    with Session(engine) as session:
        bought = lambda: [Purchase(total=total, details={"gift": total > 10}, tags=["a"]) for total in (10, 20)]
        session.add_all(Customer(email=f"{number}@example.com", purchases=bought()) for number in range(50))
        session.commit()

        session.execute(sa.update(Purchase).where(Purchase.details["gift"].as_boolean()).values(status=Status.paid))
        session.execute(insert(Customer).values(email="7@example.com").on_conflict_do_nothing())
        session.delete(session.scalars(sa.select(Customer).filter_by(email="8@example.com").with_for_update()).one())
        session.commit()

        customers = session.scalars(sa.select(Customer).options(selectinload(Customer.purchases))).all()
        seen = [[(one.status, one.tax) for one in customer.purchases] for customer in customers]
        assert seen == [[(Status.new, 2), (Status.paid, 4)]] * 49
        totals = sa.select(Purchase.status, sa.func.sum(Purchase.total)).where(Purchase.tags.contains(["a"]))
        assert session.execute(totals.group_by("status").order_by("status")).all() == [(Status.new, 490), (Status.paid, 980)]


def test_reflection(project):
    purchase = sa.Table("purchase", sa.MetaData(), autoload_with=engine)
    assert purchase.c.status.type.enums == ["new", "paid", "sent"]
    assert purchase.c.status.server_default.arg.text == "'new'::status"
    assert str(purchase.c.tax.computed.sqltext) == "(total / (5)::numeric)"
    assert [(key.target_fullname, key.ondelete) for key in purchase.foreign_keys] == [("customer.id", "CASCADE")]
    inspector = sa.inspect(engine)
    assert inspector.get_check_constraints("purchase")[0]["sqltext"] == "total >= 0::numeric"
    assert inspector.get_indexes("purchase")[1]["dialect_options"]["postgresql_where"] == "(status = 'new'::status)"


def test_a_later_migration_and_its_reversal(project):
    Customer.points = mapped_column(sa.Integer, nullable=False, server_default="5")
    Customer.__table__.c.email.type = sa.String(200)
    migrate(project)
    with Session(engine) as session:
        assert set(session.scalars(sa.select(Customer.points))) == {5}
    command.downgrade(project, "base")
    assert sa.inspect(engine).get_table_names() == ["alembic_version"]
