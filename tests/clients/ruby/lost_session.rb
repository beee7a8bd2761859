# Usage: lost_session.rb URI. One of the programs of test_rollback_code.py.
require "active_record"

$stdout.sync = true
ActiveRecord::Base.establish_connection(ARGV[0])
begin
  ActiveRecord::Base.transaction do
    ActiveRecord::Base.connection.execute("SELECT * FROM seats FOR SHARE")
    puts "ready"
    $stdin.gets
  end
rescue ActiveRecord::StatementInvalid => error
  puts error.cause.result.error_field(PG::PG_DIAG_SQLSTATE)
end
