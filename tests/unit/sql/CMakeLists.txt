holdfast_add_test(sql holdfast_sql)
