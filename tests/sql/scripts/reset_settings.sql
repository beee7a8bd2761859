-- Every way to restore a default checks the name.
RESET statement_timout
SET statement_timout TO DEFAULT
SELECT set_config('statement_timout', NULL, false)
SHOW statement_timout
RESET server_version
SET is_superuser TO DEFAULT
RESET booking.channel
SHOW booking.channel
RESET ROLE
RESET SESSION AUTHORIZATION
RESET TIME ZONE
SET NAMES DEFAULT
RESET ALL
