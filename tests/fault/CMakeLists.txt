add_library(disk_fault_injector MODULE disk_fault_injector.cpp)
target_link_libraries(disk_fault_injector PRIVATE ${CMAKE_DL_LIBS})
# The library is loaded into programs without a sanitizer too, such as etcd.
target_compile_options(disk_fault_injector PRIVATE -fno-sanitize=all)
target_link_options(disk_fault_injector PRIVATE -fno-sanitize=all)
