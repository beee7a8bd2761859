# Migrates with ActiveRecord, and prints the reflected schema. See test_migration_tools.py.
require "active_record"

class Customer < ActiveRecord::Base; end

class Booking < ActiveRecord::Base
  belongs_to :customer
end

def assert_equal(expected, actual)
  raise "expected #{expected.inspect}, got #{actual.inspect}" unless expected == actual
end

def dump_schema
  ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
end

ActiveRecord::Base.establish_connection(ARGV.fetch(0))
ActiveRecord::Migration.verbose = false
connection = ActiveRecord::Base.connection
context = ActiveRecord::MigrationContext.new("#{__dir__}/migrations", connection.schema_migration)

connection.enable_extension("plpgsql") # Every schema.rb from PostgreSQL starts with this.
context.migrate(1)
customer_id = connection.insert("INSERT INTO clients (address, age) VALUES ('ada@test', 36)")
Booking.create!(customer_id: customer_id, price: 12, duration: 1.day + 2.5.seconds)
assert_equal [2], context.migrate.map(&:version)
Booking.reset_column_information
booking = Booking.transaction { Booking.lock.includes(:customer).first }
assert_equal ["ada@test", 12, -1], [booking.customer.email, booking.price, booking.seat]
assert_equal 1.day + 2.5.seconds, booking.duration
assert_equal [], context.migrate

Customer.upsert_all([{ id: 7, email: "grace@test" }], unique_by: :email)
connection.reset_pk_sequence!("customers")
assert_equal 8, Customer.create!(email: "edsger@test").id

schema = dump_schema
puts schema
context.migrate(0)
assert_equal %w[ar_internal_metadata schema_migrations], connection.tables.sort

File.write("schema.rb", schema)
load "./schema.rb"
assert_equal schema, dump_schema
