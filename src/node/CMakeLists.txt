holdfast_add_library(node holdfast_archive holdfast_coordination holdfast_engine holdfast_failover
                     holdfast_subscriber)
