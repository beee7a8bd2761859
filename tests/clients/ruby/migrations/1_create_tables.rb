class CreateTables < ActiveRecord::Migration[6.1]
  def change
    create_table :clients do |table|
      table.string :address, limit: 50, index: { unique: true }
      table.integer :age
    end
    create_table :bookings, id: :uuid, comment: "One seat each" do |table|
      table.references :customer, null: false
      table.integer :price, null: false, default: 0, comment: "In euros"
      table.integer :seat, limit: 2, default: -1
      table.boolean :is_paid, default: false
      table.float :weight, default: -1.5
      table.string :note, default: "it's free"
      table.text :tags, array: true, default: []
      table.date :travel_date, default: "2030-01-02"
      table.time :departure, default: "08:00"
      table.datetime :expires_at, default: "2030-01-02 03:04:05"
      table.interval :duration, default: 90.minutes
      table.binary :ticket
      table.timestamps default: -> { "CURRENT_TIMESTAMP" }
    end
  end
end
