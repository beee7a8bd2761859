"""Change the tables into those of the models in test_sqlalchemy.py."""

import sqlalchemy as sa
from alembic import op
from sqlalchemy.dialects.postgresql import JSONB

revision = "change_tables"
down_revision = "create_tables"


def upgrade():
    op.rename_table("clients", "customers")
    op.alter_column(
        "customers", "address", new_column_name="email", type_=sa.String(200), nullable=False
    )
    op.create_unique_constraint("customers_email_key", "customers", ["email"])
    op.add_column("customers", sa.Column("preferences", JSONB, nullable=False, server_default="{}"))
    op.drop_column("customers", "age")

    op.alter_column("orders", "order_id", type_=sa.BigInteger)
    op.alter_column("orders", "total", server_default=None)
    op.alter_column("orders", "total", type_=sa.Numeric(10, 2), postgresql_using="total / 100.0")
    op.add_column(
        "orders", sa.Column("created_at", sa.DateTime(timezone=True), server_default=sa.func.now())
    )
    op.create_check_constraint("orders_total_check", "orders", "total >= 0")
    op.create_foreign_key(None, "orders", "customers", ["customer_id"], ["customer_id"])
    with op.get_context().autocommit_block():
        op.create_index(
            "ix_orders_customer_id", "orders", ["customer_id"], postgresql_concurrently=True
        )


def downgrade():
    op.drop_index("ix_orders_customer_id")
    op.drop_constraint("orders_customer_id_fkey", "orders")
    op.drop_constraint("orders_total_check", "orders")
    op.drop_column("orders", "created_at")
    op.alter_column("orders", "total", type_=sa.Integer, postgresql_using="total * 100")
    op.add_column("customers", sa.Column("age", sa.Integer))
    op.drop_column("customers", "preferences")
    op.drop_constraint("customers_email_key", "customers")
    op.alter_column("customers", "email", new_column_name="address", nullable=True)
    op.rename_table("customers", "clients")
