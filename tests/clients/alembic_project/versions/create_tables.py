"""Create the first version of the tables."""

import sqlalchemy as sa
from alembic import op

revision = "create_tables"
down_revision = None


def upgrade():
    op.create_table(
        "clients",
        sa.Column("customer_id", sa.Integer, primary_key=True),
        sa.Column("address", sa.String(50)),
        sa.Column("age", sa.Integer, sa.CheckConstraint("age > 0")),
    )
    op.create_table(
        "orders",
        sa.Column("order_id", sa.Integer, sa.Identity(), primary_key=True),
        sa.Column("customer_id", sa.Integer, nullable=False),
        sa.Column("total", sa.Integer, nullable=False, server_default="0"),
    )


def downgrade():
    op.drop_table("orders")
    op.drop_table("clients")
