foreach(injector clock_fault_injector disk_fault_injector)
  add_library(${injector} MODULE ${injector}.cpp)
  target_link_libraries(${injector} PRIVATE ${CMAKE_DL_LIBS})
  # The library is loaded into programs without a sanitizer too, such as etcd.
  target_compile_options(${injector} PRIVATE -fno-sanitize=all)
  target_link_options(${injector} PRIVATE -fno-sanitize=all)
endforeach()
