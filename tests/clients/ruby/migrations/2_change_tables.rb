class ChangeTables < ActiveRecord::Migration[6.1]
  def change
    rename_table :clients, :customers
    rename_column :customers, :address, :email
    change_column_null :customers, :email, false
    change_table :customers, bulk: true do |table|
      table.jsonb :preferences, null: false, default: { window: true, coach: 1 }
      table.remove :age, type: :integer
    end
    up_only { change_column :bookings, :price, :decimal, precision: 10, scale: 2, default: 9.5 }
    add_foreign_key :bookings, :customers, on_delete: :cascade, validate: false
    up_only { validate_foreign_key :bookings, :customers }
    add_check_constraint :bookings, "seat < 100", name: "seat_range"
    add_index :bookings, %i[travel_date seat], order: { seat: :desc }, where: "seat > 0"
    add_index :bookings, "abs(seat)", name: "absolute_seats"
  end
end
